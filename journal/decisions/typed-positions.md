# Types for offsets, sequences and Raft indexes

**Problem.** All three were `uint64`, and met in the same signatures, often as `after` and `through`. An offset equals its Raft index until the first log recovery, so a confusion passes nearly every test. The change touches about 470 files, most of them under other work.

| Method | Outcome |
|---|---|
| Replace by name | Most declarations are called `after`, `through` or `head`, and `offset` is also a byte position. |
| Follow the data flow from one field | Gave 672 files for offsets alone. Generic functions such as a key encoder join offsets with hashes, times and versions. |
| **Follow the flow from names of all classes at once** | Each `uint64` in the source became its own alias, so that `go/types` reports which declaration an expression stems from. Names seed the classes, and a declaration without a telling name takes that of most of its neighbors. 45 of about 4,000 had neighbors of two classes. A conversion is inserted wherever the classes differ, and 11 places needed a separate edit. |

The script ran in under a minute for each type, so it could be repeated on the newest code.

**What stays `uint64`.** The public client, whose programs must keep compiling. The log files and the inside of `multiraft`: typing them added about 80 conversions to and from the Raft library, and protected nothing, since no offset occurs there. The number of a marker, which is a sequence or a round.

**What it showed.** No confusion in the product. The conversions now mark two deliberate ones: the offsets of a shard are rounds, and the `overwritten` file has offsets in the index field of its frames. Rule versions turned out to be ledger sequences everywhere, and have that type.
