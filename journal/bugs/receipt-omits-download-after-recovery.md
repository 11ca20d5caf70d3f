# A receipt omitted a download that recovered controllers had missed

**Found by** the independent check of edge cases. The manual stated it as a limit.

**Symptom.** One controller was down while an export was downloaded and deleted. The other two were lost. After `--recover-controllers`, the rider's receipt listed no download.

**Cause.** Only the lost controllers knew of the download.

**Fix.** The holder keeps a small file for each export and caller, with the time and a number. It commits that number after the subjects of each part, so controllers that have a number have everything before it. Before it acknowledges an erasure, it reads the committed number, and reports each later download as one whose subjects are unknown. Every open and later receipt lists those under `unchecked_exports`.

Keeping the subjects on the holder would give exact lists. It was rejected, because that is a further copy of keyed digests, for ever and on a node that otherwise has none.

**Tests.** `TestHolderReportsTheDownloadsThatControllersHaveMissed` and `TestLaterReceiptsListALostDownloadAsUnchecked`.

**Cost.** The first download of a part takes two more calls to the controllers and a file write. A node that has served a download makes one read of the controllers for each sweep. The files hold no record, subject or digest.

**What is left.** A download is unknown if the disk of its holder is lost too, or if it preceded this release. The receipt lists that attested disk, and [states the loss](receipt-cannot-know-downloads.md). The three disks that recorded the download are then gone, and the survivors equal those of a history without it. Only refusing downloads while any controller is down would prevent that.
