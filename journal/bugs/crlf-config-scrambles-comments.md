# crlf-config-scrambles-comments

Found by an independent tester (a model). A push into a YAML file with CRLF line ends split a comment of two lines, and moved one line into a list item.

- Cause: the parser reads a CRLF after a comment as a blank line.
- Fix: it gets LF line ends. A file whose lines all end with CRLF is written that way again.
- Test: `TestWriteValuesKeepsYAMLValuesAndComments`
