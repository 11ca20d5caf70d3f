# Receipts lost `links_lost_at` with the controllers

A lead of the independent check of the core, confirmed by reading. A receipt takes `links_lost_at` from the reports of `recover`. A surviving controller that had missed one adopted the map and the layout with the loss, but not the report, so later receipts claimed that no link was lost.

The adoption now notes the time at which it met a loss that it did not know, and receipts use it. It is later than the loss, so it errs towards the weaker claim. Cost: `loss_adopted_at` in the registry header. Test: `TestAdoptionNoticesARecoveryOfLostControllers`.
