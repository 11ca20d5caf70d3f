# A download gave up at once while the holder was paused

**Found by** downloads during a pause of each of five nodes in turn, with and without a new erasure.

**Symptom.** `tombline export download` exited after 1.3 s if the holder was paused at its start, although it waits 2 minutes for an outage that starts later. With any other node paused, it had the exact rows within 2.3 s.

**Cause.** To fail fast on a wrong URL, `DownloadExport` retried nothing before its first successful status.

**Fix.** A 503 also shows that the URL is right.

**Test.** `TestDownloadStartsWhileTheHolderIsUnavailable`.

**Cost.** With a holder that stays down, the error comes after 2 minutes.
