# The start script of a gateway refused a subdirectory of a dedicated volume

**Found by** a review of [its check for other writers](gateway-fills-its-disk.md).

**How it showed.** `reserve-queue-space` refused every bind mount of a subdirectory, also on a volume with nothing else. By reading, systemd makes such a mount for `ReadWritePaths`.

**Cause.** It looked for other files only below the mount of the queue, which shows none of them.

**Fix.** It looks in any mount of the whole volume that is visible, and refuses only without one.

| Setup | Result |
|---|---|
| The root of a dedicated volume, as from a claim of Kubernetes or `docker run -v /mnt/queue:...` | Passes, as before. The chart has no gateway. |
| A bind mount of a subdirectory, on the host or in a unit of systemd | Now checked like the subdirectory itself. |
| A container that gets only a subdirectory: `subPath`, or a default volume of Docker | Refused, now with the remedy. The default volume shares the disk of the images. |

In the last case the files of a dedicated and of a shared volume are equally invisible. A comparison of the used inodes was not built: their number on an empty volume depends on the file system and its options, and one unnoticed log file fills the disk.

**Test.** `TestGatewayDoesNotStartOnAVolumeWithOtherWriters`, with bind mounts. Docker, Kubernetes and systemd were not run.

**Cost.** None.

**A path outside ASCII.** An independent tester (a model) found that the script then refused such a mount point under `LC_ALL=C`, where `findmnt` escapes its bytes. That call now has the locale `C.UTF-8`. `TestGatewayStartsOnAVolumeWithANonASCIIPath` failed before.
