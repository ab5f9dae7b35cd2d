# sandbox-crashes-node-controller

- Found by an independent tester (a model).
- Got: A controller for the system's Node.js exits at its start.
- Cause: The sandbox denied `/etc/ssl/openssl.cnf`.
- Fix: That file is readable, as is `/etc/pki/tls/openssl.cnf`. Java 17 already starts.
- Test: TestOpenSSLConfigIsReadable.
