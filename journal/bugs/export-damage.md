# Damaged export files

## Problem

The SHA-256 of a part was checked only after a restart, so a later bit flip was served with a 200.

| Option | Result |
|---|---|
| Hash while sending, and withhold the last chunk | Sends damaged bytes, and cannot check a range. Not built. |
| Hash the file before each download | Reads a whole part for each range of a Parquet reader, and misses damage between the two reads. Not built. |
| Store a checksum for each chunk | Needs a new manifest version. Not built. |
| A CRC-32 for each 256 KiB in memory | Chosen. It is computed while rendering, and again in the pass that checks the SHA-256 after a restart. |

## The audit

The wrong guess was that parquet-go reports every damaged file. One bit flip at each offset of a 1.6 KB file showed four panics before the run ran out of memory: a flip had turned the codec into LZ4, whose decoder doubles its buffer for ever. And in 18 of 60 runs a flip in the middle of a larger file decoded without an error; the library's `readDictionary` does not check the CRC of its page. The audit now recovers from the panics, accepts only zstd, and trusts a downloadable file next to a damaged row file only if the manifest has its SHA-256.

A damaged block of an unfinished part, which has no second file, looked like the torn tail of a crash, and the audit [skipped it](inspect-skips-damaged-block.md). The holder still destroys such a part.
