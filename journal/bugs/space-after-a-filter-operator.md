# `code>= 500` compared with the text " 500"

**Found by** the independent check of the clients.

**Symptom.** `query --count` printed 0 for 2 matching spans.

**Cause.** Spaces after an operator were ignored only if one preceded it.

**Fix.** They are ignored after every comparison. A search with `~` keeps them, because there a leading space is useful.

**Cost.** A leading space is no longer part of a compared value.

**Test.** `TestParseFilter`.
