# controller-setting-named-token

Found by a model that read the code. A controller setting such as `autoscaler.token_rate` counted as a secret, so rehearsals gave the controller a placeholder instead of its value.

- Cause: the name decided, although the model reads the setting.
- Fix: the name does not decide for a declared setting whose default is a number, a duration or a boolean. Exempting all declared settings would have revealed the credentials of live controllers.
- Test: `TestControllerSettingWithANumericDefaultIsNotSecretByName`
- Cost: a setting with such a name and a text default still needs `secret: false`.
