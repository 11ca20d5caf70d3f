# Receipts state three more possible losses

**Problem.** In three cases a record of an erased person could stay while the receipt was silent. No mechanism can restore the evidence in any of them, so the receipt now says so.

| Case | Field | Rejected |
|---|---|---|
| [Retention stops looking up links](retention-loses-alias-link.md) after an outage or above its budget | `links_lost_at` | Waiting for the lookup stops retention and fills the disk. Calling the ledger at that moment fails in the very outage that causes it. |
| A disk is attested during a backfill, and may have had [the only copy of a derived link](single-copy-of-a-derived-link.md) | `links_lost_at` | Setting it at every attestation would put it in every receipt of a large cluster. |
| Recovered controllers [lack a node](unknown-node-after-recovery.md) | `controllers_recovered_at` | `attested_disks` lists the lost controllers, but not that they were a majority. |

**The expiry** adds a group without links to the queue of derived links. That reuses all that the statement needs: a file that is durable before the deletion, a watermark that waits, and the report that a damaged file already sends.

**Cost.** All three say "may". The ledger has no time for a rule change, so an attestation counts as during a backfill if no completion lies between them. A node that cannot reach the controllers cannot tell whether its expiring records precede the rule change, and reports a loss. A large cluster with a common new alias exceeds the budget, and its receipts keep `links_lost_at`, as they should have before.

**What no receipt states.** A retained link takes no sequence. If every controller is restored from a snapshot that lacks only such a link, no node can prove the rollback: `TestUndetectedRollbackOfAllControllersLosesARetainedLink`.

**Tests.** `TestExpiryWithoutALookupReportsALinkLoss`, `TestReceiptStatesALinkLossAfterAnAttestationDuringABackfill`, `TestReceiptStatesARecoveryThatHasMissedANode`.
