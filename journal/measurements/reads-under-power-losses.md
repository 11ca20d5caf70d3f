# Why most reads failed under overload and power losses

A fault run of five overloaded nodes, with 2% erased senders, 19 rule changes and four power losses of all nodes within a minute, failed most reads. No answer was wrong. Its history has 274 answered and about 1,050 failed reads:

| Failed | Cause |
|--:|---|
| 614 | The node was down, lost its power during the read, or was joining |
| 180 | No answer within the timeout of the client |
| 173 | The read barrier after a restart of the controllers |
| 51 | No controller quorum |
| 27 | A provisional trace |

So 63% are the outages themselves. The rest follow from one stall: from the 25th to the 195th second no erasure completed, and the nodes logged that they waited for discovery. Provisional traces were the first errors, before any power loss. Controllers that restart assume a rollback, and their barrier is behind every earlier erasure. After a rule change each search also reads records, under a mask that is not backfilled, and each power loss started the pass again. That last part is inferred from the code: the run has no profile.

**Not reproduced.** Three nodes at saturation, with 2% erased senders, a count twice a second and one kill of all nodes:

| Cores; rule changes | Failed of 120 while nodes were down | Over 5 s |
|---|--:|--:|
| 3; 1 | 5 | 0 |
| 2; 16 | 13 | 7 |

Reads were back within seconds of the restart in both.

**Nothing was changed.** The barrier is what keeps a lost provisional entry from exposing its records. It could wait for a search of the pending markers only, instead of the discovery of all earlier erasures. That needs a cursor of its own in the discovery.
