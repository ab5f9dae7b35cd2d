# Splicing bytes into config files

`configfile` parses a file, edits the tree, encodes all of it, and repairs what the encoder would damage. The alternative replaces only the bytes of the edited
entry, and parses the result to verify it. It was to be adopted if it is simpler. **It is not, so the encoder stays**, although splicing keeps a file's white space.

## The prototype

Commit 2d7d811f has it, in `internal/push/configfile/splice_test.go`. The parser reports only where a node starts. A first review therefore expected a scanner for each kind of value.
That guess was wrong: the prototype tries each possible end before the next entry, and takes the first whose result parses to the edited tree. That needs 105 lines for YAML and JSON.
It writes new values as JSON text, and has no originals, order or templates.

The corpus is every distinct YAML and JSON mapping of up to 8 KiB under `github.com` in a Go module cache: 2,110 files. Up to three keys of each were set, removed, and given a sibling.

```sh
go test ./internal/push/configfile -run Splicing -v -corpus "$(go env GOMODCACHE)/github.com"
```

| Of 15,678 edits | Encoder | Splicer |
|---|---|---|
| Failed | 0 | 67, in 11 files: JSON with comments or unusual characters, and a block scalar without a final newline |
| Rewrote more lines than the other writer | 10,259 | Not counted |
| Lost a comment that the encoder kept | | 18 |
| Time, in one run on a saturated machine | 7 s | 29 s, with one more parse of the input |

Of the 32 hard cases of `TestWriteValuesKeepsYAMLValuesAndComments`, the splicer fails 9: merge keys, dotted members, version directives and empty documents.
Three more lose a comment. One gets a string for an integer name, which the verification did not notice. It leaves all constructs intact that the encoder has to repair, such as times in flow collections.

## Why the encoder stays

| Part | With splicing |
|---|---|
| The edit of the tree | It stays, because it says what the spliced file must parse to. |
| The encoder and its repairs, 366 lines | They stay for edits through aliases and merge keys, which copy nodes, and for block style in new values. |
| The originals in agents' data directories | Those of 0.4.0 are entries with the names of their successors, not byte ranges. Their restoration needs the encoder. |

So splicing would be a second writer in front of the first, and would delete nothing. As that, it would spare two thirds of the edits a reformatting of other lines.
It is worth adding if users need their white space kept.

The corpus also exposed [a bug of empty names](bugs/mapping-value-loses-names.md).
