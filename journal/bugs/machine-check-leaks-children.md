# Each machine check that timed out left the child of its script running

**Found by** an independent tester (a model): 20 processes after 20 checks.

**Cause.** The timeout killed only the direct process.

**Fix.** The command has its own process group, which a timeout or a failure kills.

**Test.** `TestTimeoutEndsTheChildrenOfTheCommand`.
