# IDs survived in Sequelize logs, flattened filters and MAC addresses

**Found by** the independent check of the clients.

**Symptom.** `VALUES ($1,$2); 48213007, "Storgata 1"`, the attribute `where.userId.equals` and `device_id=3c:22:fb:41:9a:07` stayed after the completion.

**Cause.** Parameters needed a label or brackets, an attribute key had to end in the subject key, and an unquoted value ended at its fourth delimiter.

**Fix.** JSON values after the semicolon are the parameters if there is one for each numbered placeholder and they end the line. A few wrapper fields may follow a key. A value whose first delimiter is a colon is also read whole.

**Rejected.** Reading every value up to its first space, which adds a digest to the index for most URLs.

**Second attempt.** The independent check of that fix found that `12ms` or `--` after the semicolon counted as a number, so that `params: [N]` on the next line was not bound. Each scalar must now be valid JSON, and a label that starts the next line takes precedence.

**Third attempt.** The next check (`matcher_regressions`) found that `; 2027-01-09, N` and `; N` before `params: {}` now survived. The cause of both regressions was that the first list consumed the placeholders, so one had to be chosen. Any text after the semicolon with one element for each placeholder, `?` included, is now bound and leaves them pending for a labeled list. A first draft made `; failed, 1062 Duplicate entry` a certain rider, so only a list of several literals is certain. Other text after a semicolon can cost a digest and an uncertain owner.

**Cost.** One more digest for a value with four or more delimiters that start with a colon. The shared case that asserted the limit of four delimiters now has bars in place of colons.

**Tests.** `TestParametersOfAnORMMatch`, `TestParametersAfterASemicolonNeedNotBeJSON`, `TestLabeledParametersMatchAfterTextBehindASemicolon`, `TestUnquotedValueWithManyColonsMatches`.
