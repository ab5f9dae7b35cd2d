# start-refuses-file-of-controller-upgrade

Found by a developer (a model). `twin rollout start ID --change FILE` refused the unedited file of every controller upgrade: "it was edited since".

- Cause: a change's digest covers its executables' content, which only `twin rehearse` read.
- Fix: the start reads them too, so it also refuses an executable that was replaced since.
- Test: `TestSecretDefaultOfAControllerSettingIsRedacted`
