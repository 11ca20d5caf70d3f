# `recover` ignored a directory whose name another had taken

**Found by** an independent tester (a model), on real processes.

**How it showed.** A storage node starts once without its volume. Both current disks are then destroyed. `recover` declares 200 of 200 records lost, and the volume deletes them when it returns. A replica was deleted even without `recover`.

**Cause.** One flag stood for quarantined, attested and replaced directories. It is right for "its replicas do not run now", and was also read as "it holds nothing".

**Fix.** A replaced directory that is not attested counts as any node that is down: no shard is given up, and its released storage replica is reinstated if no other is complete.

**Tests.** `last-copy-in-the-unmounted-storage` and `last-copy-in-the-unmounted-shards` got a recovery before, where they expect a 409.

**Cost.** `recover` of shards needs the attestation of every replaced storage directory.
