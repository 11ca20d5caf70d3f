# Slow uploads of one token took the memory of all

**Found by** the independent check of clients.

**Symptom.** 700 phones uploaded 410 KB each at 16 KiB/s. Another token got 503 for nearly every batch, and so did the phones once their uploads had finished.

**Cause.** The share of a token counted at most 256 KiB for an upload, while its buffer took 512 KiB or more of the common budget. So the budget was full before the queue.

**Fix.** The queue counts the buffer that an upload has. One that must grow while its token fills its share gets a 503, unless it is the only one of that token.

**Rejected.** Charging the declared length at once: three connections that declare 64 MiB and send nothing would lock out every sender of their token.

**Test.** `TestStalledUploadsOfOneCallerLeaveMemoryForOthers`, with declared and unknown lengths.

**Cost.** One more lock of the admission for each buffer.
