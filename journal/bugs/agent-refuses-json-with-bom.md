# agent-refuses-json-with-bom

Found by an independent tester (a model). No key could be pushed into a JSON file that starts with a byte order mark.

- Cause: the mark was passed to the JSON parser.
- Fix: the agent skips it, and writes it again.
- Test: `TestJSONKeepsItsByteOrderMark`
