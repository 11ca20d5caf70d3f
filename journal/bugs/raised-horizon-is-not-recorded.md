# After a raise of `link_horizon`, receipts claim too much

**Found by** three independent testers (models), on real processes.

**Symptoms.** A root span that arrived within the raised horizon linked a downloaded record, and the receipt listed no download. And a child that arrived within it, after the link of its root had expired, stayed although `linked_since` covered it.

**Cause.** Nothing recorded when the horizon was raised. The final lookup of a download's traces kept the time of the old horizon, and `linked_since` moved only after a recent rule change.

**Fix.** The settings keep the uptime of the last raise. A lookup that is due less than the new horizon after it was scheduled under the old one, and is scheduled again. They also keep the arrival through which a record can belong to a link that has expired: the raise, plus the increase, plus the minute in which nodes apply it. Each later completion has at least that as `linked_since`.

**Cost.** The field needs cluster version 3, so a raise gets 409 until an upgrade is finalized. Without the field, it would produce the same false receipts. Raises under 0.4.0 are not known, and the changelog lists their receipts.

**Tests.** The scenarios `download-before-a-raised-horizon` and `link-before-a-raised-horizon`.
