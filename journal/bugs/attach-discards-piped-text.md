# attach_discards_piped_text

**Found by** a model that tested the clients.

**Symptom.** `post --attach FILE` without a text ignores stdin, as its help says. docs/guide/cli.md said that it reads stdin.

**Fix.** The document was wrong, and is corrected. Reading stdin would break a loop such as `while read file; do tangle
post Feed --attach "$file"; done`, which would post the rest of its list as a text. `-` as the text reads stdin.
