# Erasing whole traces

## Problem

Real instrumentation sets `user.id` on one or two spans of a trace. In a capture of real SDKs, a completed erasure left 138 of a rider's 156 records, the home address among them.

A span or log record is *linked* to a subject if another record of its trace names the subject under its key, and the record itself names no other value under that key and none under another party's key. It must go if the two were logged within 12 hours and the trace never names more than 8 values of the key. It must stay if 9 values were acknowledged before it was sent. Following a rider's 69,000 traces at erasure time would be 1.4 billion lookups a day, so ownership is resolved when rows are [regrouped](regrouping.md), and only the rest is discovered at erasure time.

## Design

### Link rows

Link state is rows of a fourth, hidden signal in ordinary segments. A link row has a keyed trace digest, a list of owners and the arrival time of the evidence. An owner is a key ID and one of four digests:

| Digest | Meaning |
|---|---|
| a subject digest | The trace names this value. A row has at most 8 for one key. |
| the *shared* marker | The trace names more than 8 values of the key. |
| a *pending* marker with an erasure's sequence | A record that named an erased subject was dropped. All pending markers have one fingerprint, so one index lookup finds them. They do not count as values. |
| a *late* marker with a round | Rows of the trace were regrouped, from that round on, without one of its subjects. |

Link rows are derived from each batch when it is added to a cut segment. The links of a dropped record cannot be derived later, so its log entry carries them: a pending marker for the erased subject, and the digests of its other subjects. Scrubbing a naming record leaves its link row alone. That is all of I13: a link has the durability of the rows beside it, and never depends on its evidence.

Regrouping moves link rows into *link shards* by trace digest. There each trace that has a row or a link in a round gets one link row, with no owners if it has none. The row is cumulative: it repeats the owners of the trace's earlier rows.

### Owners

Regrouping joins each trace with the link rows of the last 12 hours and with those that were logged after the round, and stores the owners of the trace, with full digests, in each of its rows. A key that is shared gives no owners. The subject index lists owners like named subjects, so the ordinary tombstone removes these rows.

If a link arrives after rows of its trace were regrouped without that owner, it is a *late link*. Link rows with a late link, a shared marker or a pending marker are *retained* as long as their window. The others expire when every partition is regrouped 12 hours past them and no export that read their rows without owners is alive.

### Discovery

An erasure has two ledger entries. After the first, the controller leader:

1. Waits until every partition has cut a segment at that entry.
2. Reads the link rows that have a newly erased owner or a pending marker, from cut segments and link shards under one layout.
3. Reads all link rows of those traces, and counts the values of the key.
4. Appends a *link tombstone* for each trace and erased owner: trace digest, key ID, the erasure's sequence, the owner's fingerprint, an expiry 13 hours ahead, whether the trace is shared, and the rounds that hold rows of the trace without that owner.

A link entry takes the next ledger sequence, so partition logs, stamps, floors, merges, transfers, readers and exports treat it like any erasure. An erasure is completed when its discovery has ended and every consumer has passed its link entries ([details](discovery.md)). A discovery that finds nothing takes no sequence. The same loop looks for pending markers while no erasure is open.

The rounds of a link tombstone are a hint that spares lookups. Applying a tombstone to any other row of its trace is correct too.

### One check for every row

| Row | Outcome |
|---|---|
| It matches a tombstone. | Removed. |
| An owner is erased, or its trace has a link tombstone that is not shared. | Removed, unless it names a value under that key or under another party's key. A row that stays loses the erased owner. |
| A link row with an erased owner or a pending marker | The owner is *settled* once a link tombstone for the trace and that owner (for a pending marker: its key) expires at least 12 hours after the row's arrival. It is then removed, or replaced by the shared marker if the tombstone is shared. The other subjects of the row stay. |
| A link row in a copy that discovery does not read | See [the simulation](simulation.md#copies-that-discovery-does-not-read). |

Ingest drops a record by the same check, and also one that a dropped record of its own batch links. It logs no pending marker that is settled already.

Link tombstones expire by a ledger decision, once every consumer has passed them. A consumer therefore stores its stamp before it acknowledges a link entry, and a copy whose stamp is below the expired link entries cannot be scrubbed and is not used.

## Options that were rejected on paper

| Option | Why not |
|---|---|
| A third stamp component for links | Every format and every comparison of stamps would change. With one sequence they need no change. The price is gaps between the sequences of erasures. |
| Keep naming records until discovery has read them | Two views of the tombstones in every store, and a record that another erasure removes would take its links along. |
| Turn a scrubbed naming record into a stub | It keeps the trace ID on disk, and rewrites each page twice. |
| A file format of its own for link state | By estimate 0.08 µs a record instead of 0.2, for a second implementation of scrubbing, transfer, merging, repair and audit. |
| Join only with the last minutes, and reconcile hourly | A batch job that names one rider every ten minutes would give its rows an owner, although they must stay. |
| Tombstone files outside the control log | 23 million link tombstones a day are about 10 KB/s, and the ledger has taken 10 million tombstones in 107 s. |
