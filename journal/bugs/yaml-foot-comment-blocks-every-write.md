# yaml-foot-comment-blocks-every-write

Found by an independent tester (a model). No key could be pushed into a YAML file with a comment after a `|+` text, or after a list item such as `[12:30]`.

- Cause: the encoder writes a blank line before such a comment, which the text absorbs. It writes the comment after a block inside the next node. The agent's check refused both outputs.
- Fix: if the check fails, texts that end with a blank line are quoted. A collection that becomes a block passes its comment to its last item.
- Test: `TestWriteValuesKeepsYAMLValuesAndComments`
