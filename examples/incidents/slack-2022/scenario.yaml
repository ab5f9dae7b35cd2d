scenarios:
  - name: staged-push
    description: The staged push, with no fault.
    change: staged
