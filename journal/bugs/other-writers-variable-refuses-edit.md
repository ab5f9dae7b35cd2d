# other-writers-variable-refuses-edit

- Found by a tester of Kubernetes, on the real control plane. Fixed.
- Got: A variable that an operator had added made every reviewed edit of `env` unadmittable.
- Cause: The digest had the whole list of names.
- Fix: A binding also has a digest without orders, and the order of its own items.
- Test: `TestBindingIgnoresTheItemsOfOtherWriters`.
- Cost: Two more fields in such a binding. Those of release 0.5.0 match as before.
