# The account of a process matched a rider

**Found by** the independent check of filing and matching.

**Symptom.** Erasing rider 1000 removed all telemetry of each service with `process.user.id=1000`, and dropped it for ever. In other riders' traces that attribute kept the spans of the service.

**Cause.** A key matches at the end of any longer key.

**Fix.** `user.id` and `user.name` do not match after `process`, `container` or `os` at the start of a key, with the qualifiers of OpenTelemetry and the Elastic Common Schema between them. That holds in attributes, maps, text and JSON. `/run/user/1000` does not match either.

Excluding every namespace that filing refuses would lose `log.user_id` and `rpc.request.user_id`. `process.user_id` still matches, because a business process has users too.

**A bug of the fix.** The search for the enclosing JSON object read before a text that started with `app.user"`, and panicked. A comparison with the old matcher on 1.5 million mutated texts found it, before any release. `TestNoPartOfAFormatPanics` now cuts every format at every offset.

**Tests.** `TestSystemAccountIsNoUser`, `TestUpgradeErasesWhatTheSecondMatcherKept`.

**Cost.** The tombstones of earlier erasures stop matching these attributes, which is intended. Stored owners keep the UID until their rows expire.
