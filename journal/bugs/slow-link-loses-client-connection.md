# slow-link-loses-client-connection

- Found by: an independent tester (a model), as a lead.
- Got: Behind a proxy of 30 kB/s, `twin snapshot create` failed with "http2: client connection lost".
- Cause: The client's ping waited behind its own upload, and had to be answered in 1.1 s whatever else arrived.
- Fix: A connection fails after 1.3 s without any received byte, so a paused server is detected as fast as before. Servers accept frames of at most 16 KiB, so they acknowledge an upload in time from about 15 kB/s.
- Test: `TestSlowUploadSucceedsAndSilentServerFails`.
