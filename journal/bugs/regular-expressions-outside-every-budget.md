# Regular expressions took nodes of 1 GiB to 3 GiB

**Found by** an independent tester (a model).

| Request | Peak before | After |
|---|--:|--:|
| Three counts with 64 filters `^\pL{900}$N` | 2,070 MiB | 23 MiB, 200 |
| One count with 64 filters of 4 KB of `\pL\PL` | 1,169 MiB in 11 s | 15 MiB, 400 |
| Eight counts with 3,000 letters repeated 1,000 times | 1,423 MiB, and 10 s until the 400 | 14 MiB, at once |
| LogQL with 60 such anchored filters | 1,209 MiB | 34 MiB, 200 |
| PromQL with 200 matchers `\pL{900}N` | 2,948 MiB | 63 MiB, 400 |

**Cause.** The only limit counted instructions, after the compilation. A Unicode class takes 5 KB, and the one-pass program of an anchored expression copies it for each instruction. The coordinator compiled to validate, each scan again, and each worker once more for a group key. The PromQL parser compiles every matcher before any limit. No budget counted any of it.

**Fix.** `regexsize` bounds the memory of an expression from its syntax tree, and first counts the Unicode classes in its text, because the parse allocates those. The bound includes one match, whose threads each copy all groups: 1,000 empty groups before 3,000 optional characters are 120 MB.

- A large one-pass program is not built: an empty group before the anchor prevents it. So the anchored filters above, which 0.4.0 accepted, still work.
- A filter builds its program at its first match, and equal expressions share one. A coordinator so validates without it, and a scan or a LogQL request is charged before.
- PromQL is lexed first, and its strings count towards the tiers like loaded series. The library compiles them, so its one-pass programs count in full.
- A new `value_pattern` is limited in the API. The state machine is unchanged, because old commands must replay.

**Rejected.** A node-wide budget inside the compilation: computed keys ignore its errors, since the coordinator has validated them, so an overload would have become a wrong answer. A limit on the text alone: `^\pL{900}$` has 10 bytes and took 7 MB.

**Cost.** New limits: 256 Unicode classes in an expression, 32 MiB for a query, 48 MiB for PromQL and 1 MiB for a value pattern. Parses of over 1 KiB or 8 Unicode classes run one at a time. An anchored expression with many large classes uses the slower matcher.

**Tests.** `TestExpandingRequestsStayWithinTheMemoryCap`, `TestSizeBoundsTheMemoryOfAnExpression`, `FuzzCompileEqualsRegexp`.
