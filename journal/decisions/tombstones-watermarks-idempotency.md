# How tombstones, watermarks and idempotency records interact

## Problem

Three kinds of state decide whether an erased rider can come back, and each is safe only if the other two behave in a certain way.

- A **tombstone** says what must go, and what must be refused from now on.
- A **watermark** says that one holder has no such bytes left.
- An **idempotency record** says what a retry is told.

The failures known from other systems all sit between two of them: a tombstone that expires before a replay (Kafka, Cassandra), a rewrite that takes the current watermark without having been filtered (Quickwit), deduplication that is relied on to keep deleted rows out (ClickHouse), deduplication state that goes with the truncated log (Kafka before KIP-360).

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Digest the payload before or after filtering? | after; before | Before. After an erasure the filtered payload differs, and a faithful retry would get 409. |
| What does a retry get after an erasure? | a new partial success; the first answer | The first answer, as the requirements promise. It stores nothing, so it cannot bring anything back. It is still parsed and probed, because its drops are counted on each arrival, in an entry of their own. |
| Does a 409 count drops? | yes; no | No. The batch is refused before it is parsed. |
| Who filters? | the receiving node, rechecked by the leader; the leader alone | The leader alone. With two stages the leader must decode the batch again to build its segment. With one, each batch is parsed once, and the parsed rows go straight into the segment builder. The cost was that a forwarded body was compressed once more on its way; [later](ingest-cpu.md) the parsing moved to the receiver, and the filtering stayed. |
| What if an erasure entry overtakes a batch that is already filtered? | stamp the entry and filter at apply; filter again | Filter again. Filtering at apply would put erased bytes into a log file that was opened after the erasure entry, and nothing would ever wait for that file. The check and the proposal share one mutex. |
| Do erasure entries carry the digests? | only the sequence; the digests | The digests. A new leader then has every tombstone of its log even while the controllers are down. |
| When are idempotency records written to Pebble? | at apply; before the log is truncated | Before truncation, in one synced batch. Apply stays in memory. Every write is a committed fact and can be repeated, so the table needs no applied index. A drop total carries the last offset that it counts, which makes replay and snapshot transfer harmless too. |
| Where is "is this a duplicate" decided? | at apply on each replica; at the leader | At the leader, which accepts nothing until it has applied an entry of its own term, and holds a claim on each ID in flight until the entry is applied or the term ends. Followers then never read the table. |
| What is the watermark of a log replica? | the applied erasure entry; the erasure entry at the truncation point | The truncation point. Having read the entry says nothing about the files before it. |
| What is the watermark of a storage replica? | its scrubbed stamp; also capped by the erasure entry that it has consumed | Capped. The admission floor alone would be safe, but the requirements ask that each consumer has passed the entry. A replica that is being rebuilt takes the watermark of its donor instead, or a rebuild of hours would block every erasure for hours. |

## Found while reasoning, before any test

- **A paused leader can vouch for stale data.** A node that holds both the leader and a storage replica resumes after a minute; its storage replica polls its own, deposed leader, is told that it lacks nothing, and answers a query without the last minute. A leader now confirms a storage replica or opens its spill only within 3 s of a quorum round.
- **A recovered log reuses offsets.** After a lost quorum the survivor's log can be shorter than what storage has consumed, and new batches at those offsets would be skipped for ever. Offsets now carry the recovery count above the Raft index.
- **A leader with an old map undoes a change.** It would add a removed replica again, reopen a sealed slot, or let the durable offset pass a new storage replica. The log commits the newest map version that a leader has acted on, and a leader with an older map waits.
- **Spill and storage hand over during a query.** Reading storage first and the spill second can miss what moved in between. A query that needs both reads the spill first, and then asks storage for exactly the offsets below it, which every storage replica holds by I4.
