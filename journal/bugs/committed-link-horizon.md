# Links read the horizon of a node's file

**Problem.** After `retention` and `link_horizon` became committed settings, discovery, link tombstones and the lookups for receipts still took both from the file of whichever controller led. With `link_horizon: 1s` in the files and 12h committed, a record of an erased trace was stored five minutes after the erasure, and `linked_since` was 2.3 s after a rule change instead of 12 h.

**First fix, not enough.** Passing the committed values repairs that case. But both uses store a sum: `expires_at` and `key_times` each include the horizon of their moment. After an upgrade that horizon is provisional (at least 12 h) until the last controller has reported its file, which may have 24 h. A raise by command has the same effect: with 1m raised to 20m, the tombstone expired after a minute and receipts kept stating one minute.

| Option | Result |
|---|---|
| Use an unlimited horizon while the settings are pending | Tombstones of that period never expire, and receipts state a date in 100 years. |
| Hold discovery until the settings are final | Reads behind a barrier fail for as long as one controller is down. |
| Have the leader rewrite the times after a change | A completion can commit between the change and the rewrite. |
| Store the horizon beside each sum, and add any increase where the sum is used | Chosen. The completion reads the committed horizon in its own transaction. |

No link tombstone expires while the settings are pending. Entries of earlier releases have no horizon, and keep their times. A lower horizon shortens nothing that is stored.

**Guard.** A running node holds `config.Local`, which lacks the three seeded fields, so such a read no longer compiles.

**Tests.** `TestLinksIgnoreTheHorizonAndRetentionOfAFile` and `TestRaisedHorizonExtendsLinkTombstonesAndLinkedSince` both failed before. An upgrade from 0.3.0 with 5s in one controller's file and the third controller late now gives upgrade + 12 h.
