# push-replaces-surrogate-escapes

- Found by: a tester of config files.
- Symptom: Any push to a JSON file replaced `\ud800` in other keys, as in JavaScript's usual emoji pattern, by U+FFFD. A revert kept that.
- Cause: The tree holds strings in UTF-8, which has no unpaired surrogates.
- Fix: Such a name or value keeps its literal in its node's tag, which the writer of JSON emits and an agent's originals store. Reports still show U+FFFD.
- Test: `TestWriteKeepsUnpairedSurrogates` of `internal/push/configfile`. Cost: none.
