# importer-keeps-old-authority

Found by an independent tester (a model). After an authority replacement, each upload of `twin fleet import --every` failed.

- Cause: the client config was read once.
- Fix: each import reads it.
- Test: `TestFleetImportEveryReloadsTheClientConfig`
- Cost: none.
