# Journal

An entry describes the code of its day, with the options that lost and the wrong guesses. The [manual](../README.md) describes the current product. Entries name releases by their commits: `e9dc277` is 0.1.0, `7554404` is 0.2.0 and `52f0016` is 0.3.0. `scripts/index-journal` writes this page.

## Decisions

A problem, the options with their numbers, and the choice.

- [Aligned commits](decisions/aligned-commits.md)
- [The progress of a backfill](decisions/backfill-progress.md)
- [The backfill after a rule change](decisions/backfill.md)
- [The encoding of a log entry](decisions/batch-encoding.md)
- [Segments as hourly blocks and as link state](decisions/blocks-and-link-pages.md)
- [Bursts of erasures, and the hottest rider](decisions/bursts.md)
- [A cluster version](decisions/cluster-version.md)
- [The scrub of a cold block](decisions/cold-scrub.md)
- [One node's file deleted every record](decisions/committed-settings.md)
- [Jaeger, Prometheus and Loki on the masked engine](decisions/compatible-apis.md)
- [Connections between collectors before the load](decisions/connections-before-the-load.md)
- [The web console](decisions/console.md)
- [Collectors on contended hosts](decisions/contended-hosts.md)
- [Twelve contradictions of the manual](decisions/contradictions-of-the-manual.md)
- [Recovering the control group](decisions/controller-recovery.md)
- [Every node paid for every late trace, and a slow leader multiplied its own calls](decisions/cost-of-a-late-trace.md)
- [The count index](decisions/count-index.md)
- [Counting the shared traces that an erasure keeps](decisions/count-of-kept-traces.md)
- [Credits from a congested leader](decisions/credits.md)
- [Damaged files](decisions/damaged-files.md)
- [Repairing a damaged Pebble database](decisions/database-repair.md)
- [A released owner keeps its link](decisions/deferred-links.md)
- [A record from before a rule did not link its trace](decisions/derived-links.md)
- [A search for links cost the controller leader nodes × windows](decisions/discovery-through-delegates.md)
- [Discovering the traces of an erased subject](decisions/discovery.md)
- [Diverting batches from a congested partition](decisions/diversion.md)
- [Downloads whose rows are linked later](decisions/downloaded-traces.md)
- [Encoding a row once](decisions/encoding-once.md)
- [Equal log lines: what a node can decide](decisions/equal-log-lines-decidability.md)
- [Equal requests without an ingest ID: the payload alone decides](decisions/equal-requests-by-payload.md)
- [An erasure during the upgrade scan](decisions/erasure-during-the-upgrade-scan.md)
- [The erasure ledger and completion](decisions/erasure-ledger.md)
- [The erasure package is split by job](decisions/erasure-package-split.md)
- [Erasures and sweeps among 100 storage nodes](decisions/erasure-time-at-scale.md)
- [Erasures wait for space at their source](decisions/erasures-wait-for-space.md)
- [Each part of a divided trace carries its evidence](decisions/evidence-of-a-divided-trace.md)
- [Erasing an exemplar without its data point](decisions/exemplar-erasure.md)
- [Export parts](decisions/export-parts.md)
- [Speed of exports](decisions/export-speed.md)
- [Checks at filing, and one reader of lists](decisions/filing-checks.md)
- [What a filter key can reach](decisions/filter-keys.md)
- [A table of value filters, and data points by series](decisions/filter-table-and-series-order.md)
- [A smaller first stage](decisions/first-stage.md)
- [Rewind a gateway's queue before its Collector starts](decisions/gateway-queue-rewind.md)
- [Growth that stays, and what prevents its removal](decisions/growth-that-stays.md)
- [The Helm chart](decisions/helm-chart.md)
- [Storing each ingest ID once](decisions/idempotency-size.md)
- [The index of a link entry holds hashes, not tombstones](decisions/indexes-of-link-entries.md)
- [Ingest admission and the gRPC server](decisions/ingest-admission.md)
- [CPU between the socket and the log](decisions/ingest-cpu.md)
- [Seeing and stopping a flood](decisions/ingest-rules.md)
- [Keyed digests that outlived an erasure](decisions/keyed-digests-that-stay.md)
- [Finding a value without its key](decisions/keyless-values.md)
- [Searches and counts of the last hour](decisions/last-hour-queries.md)
- [Finding a late leader by its real appends](decisions/late-leaders.md)
- [Erased senders still doubled the acknowledgement time](decisions/late-link-acknowledgements.md)
- [Late links during the upgrade scan](decisions/late-links-during-the-upgrade-scan.md)
- [Late links under overload](decisions/late-links-under-overload.md)
- [A child span that was queryable after its root was dropped](decisions/late-links.md)
- [Ledger backup](decisions/ledger-backup.md)
- [Which limits of matching have no fix](decisions/limits-of-matching.md)
- [One rule for links, by level](decisions/link-rule-by-level.md)
- [The table of link tombstones outgrew the heap](decisions/link-runs.md)
- [Storing and applying link tombstones](decisions/link-tombstones.md)
- [A receipt that claimed links which did not exist](decisions/linked-since.md)
- [Logging a batch where it arrives](decisions/local-log.md)
- [The locator](decisions/locator.md)
- [LogQL errors, series and mixed releases](decisions/logql-errors-and-series.md)
- [Exact LogQL quantiles for small ranges](decisions/logql-exact-quantiles.md)
- [LogQL operators, range functions and stages](decisions/logql-operators.md)
- [What a read costs among 1,000 nodes](decisions/lookups-among-many-nodes.md)
- [What two destroyed disks take with them](decisions/losses-beyond-two-disks.md)
- [A lost source costs only its own rows](decisions/lost-sources.md)
- [Attesting dead machines without a person](decisions/machine-check.md)
- [The matcher of a new cluster](decisions/matcher-of-a-new-cluster.md)
- [The matcher and the parser on instrumented traffic](decisions/matcher-on-instrumented-traffic.md)
- [The scan after an upgrade of the matcher](decisions/matcher-upgrade-scan.md)
- [Mentions in text](decisions/mentions-in-text.md)
- [Merges under erasures](decisions/merges-under-erasure.md)
- [Messages, fsyncs and copies on one-core nodes](decisions/messages-and-copies.md)
- [One fan-out for queries, exports and discovery](decisions/one-fan-out.md)
- [An erasure waits for one pass and one sweep](decisions/one-pass-for-an-erasure.md)
- [Parsing OTLP](decisions/otlp-parser.md)
- [Goodput and fairness under overload](decisions/overload.md)
- [The packets of a node](decisions/packets-of-a-node.md)
- [The partition log](decisions/partition-log.md)
- [Splitting the partition](decisions/partition-split.md)
- [The passes after the cut segment stay](decisions/passes-after-the-cut.md)
- [The passes over a row after the log](decisions/passes-after-the-log.md)
- [The payload digest](decisions/payload-digest.md)
- [The peer transport](decisions/peer-transport.md)
- [Permanent refusals and false successes in ingest](decisions/permanent-refusals.md)
- [The cost of a phone's request](decisions/phone-requests.md)
- [Placement and map distribution](decisions/placement.md)
- [Choosing the primary follower by its latency](decisions/primary-by-latency.md)
- [One unresolved late link hid every span and log record](decisions/provisional-entries.md)
- [Query execution](decisions/query-execution.md)
- [Indexes for reads](decisions/read-indexes.md)
- [When a response stops being a copy](decisions/reader-consumer.md)
- [Reading partitions and shards](decisions/reads-over-shards.md)
- [Reads start with the spill while storage lags](decisions/reads-while-storage-lags.md)
- [Refusing deposits does not protect the disk reserve](decisions/refusal-of-deposits.md)
- [Regrouping stored rows by owner](decisions/regrouping.md)
- [The limits of an exact count of removed records](decisions/removal-count-limits.md)
- [Counting the records that an erasure removes](decisions/removal-count.md)
- [Live traffic beside a replay storm](decisions/replay-storm.md)
- [Retention by signal](decisions/retention-by-signal.md)
- [`--include-related` needs a declaration](decisions/rider-services.md)
- [Detecting a rolled-back data directory](decisions/rollback-detection.md)
- [Rounds as tasks](decisions/round-tasks.md)
- [The size and the tails of rounds among 175 storage nodes](decisions/rounds-at-ten-million.md)
- [Rounds that wait for no partition](decisions/rounds-without-waits.md)
- [Running a round](decisions/rounds.md)
- [Routes of late links](decisions/routes-of-late-links.md)
- [What a light read load costs a storage node](decisions/scans-beside-ingest.md)
- [Scans by distinct value](decisions/scans-by-distinct-value.md)
- [Searches and reads beside new and starved partition leaders](decisions/searches-beside-starved-leaders.md)
- [Rotating the secret without a stop](decisions/secret-rotation.md)
- [The segment package and store.Set are split by job](decisions/segment-and-store-layout.md)
- [Segment layout](decisions/segment-layout.md)
- [Segment sets, shards and bounded sweeps](decisions/segment-sets.md)
- [Cost of building, merging and copying segments](decisions/segment-write-path.md)
- [Series in text](decisions/series-in-text.md)
- [Service search and grouped counts](decisions/service-search.md)
- [Handovers that settle](decisions/settling-handovers.md)
- [Committing the layout and placing shards](decisions/shard-placement.md)
- [Late links are refused for a node whose reserve they use](decisions/share-of-the-disk-reserve.md)
- [Shedding connections instead of batches](decisions/shedding-connections.md)
- [The cluster simulation](decisions/simulation.md)
- [A slow collector, for clients that cannot steer](decisions/slow-collectors.md)
- [Spare collectors and chains of handovers](decisions/spare-collectors.md)
- [The node splits the oversized request of a gateway](decisions/split-at-the-node.md)
- [Evidence that a running node cannot do its work](decisions/stalled-links.md)
- [Which stalls of reads and filings can be fixed](decisions/stalls-of-reads-and-filings.md)
- [Matching subjects](decisions/subject-matcher.md)
- [Superseded control logs and rival recoveries](decisions/superseded-control-logs.md)
- [How a recovery gets the copies outside its seed](decisions/surviving-copies.md)
- [A busy node sweeps every 15 seconds](decisions/sweep-interval.md)
- [Word lists kept records of an erased rider](decisions/text-that-only-its-meaning-assigns.md)
- [Time tables](decisions/time-tables.md)
- [The tombstone set](decisions/tombstone-set.md)
- [How tombstones, watermarks and idempotency records interact](decisions/tombstones-watermarks-idempotency.md)
- [The trace of a record](decisions/trace-of-a-record.md)
- [Types for offsets, sequences and Raft indexes](decisions/typed-positions.md)
- [Losses that no recovery can repair](decisions/undecidable-losses.md)
- [A jump of the uptime counts as an outage](decisions/uptime-jumps.md)
- [Value patterns](decisions/value-pattern.md)
- [Reading a value near its key](decisions/values-near-keys.md)
- [A placeholder or an expression kept a linked record](decisions/values-that-identify-nobody.md)
- [Verdicts on the known limits of an erasure](decisions/verdicts-on-erasure-limits.md)
- [Erasing whole traces](decisions/whole-traces.md)
- [When a stored identity stops counting](decisions/withdrawn-identities.md)

## Measurements

Benchmarks, fault campaigns and reviews.

- [The slowest acknowledgements](measurements/ack-tail.md)
- [The baseline](measurements/baseline.md)
- [Caveats, warnings and safety options](measurements/caveats.md)
- [The simulation excused more after a loss than the manual does](measurements/checks-of-lost-batches.md)
- [Cost of the batches that logs keep during an outage of storage](measurements/cost-of-kept-batches.md)
- [What the fixes after 0.4.0 cost the main job](measurements/cost-of-the-evidence-and-recovery-fixes.md)
- [What the fixes since 7554404 cost together](measurements/cost-of-the-fixes.md)
- [What the last fixes of recoveries, clocks and trace IDs cost the main job](measurements/cost-of-the-last-fixes.md)
- [What the fixes of retries, vetoes and limits cost the main job](measurements/cost-of-the-retry-and-limit-fixes.md)
- [The day-30 benchmark](measurements/day-30-benchmark.md)
- [Figures before regrouping](measurements/earlier-figures.md)
- [Erasure cost at 30 days](measurements/erasure-cost.md)
- [The failures of scale, at size](measurements/failures-of-scale.md)
- [Fault tests on separate machines](measurements/fault-tests.md)
- [Faults at peak load](measurements/faults-at-peak.md)
- [Figures of 0.2.0, as the manual had them](measurements/figures-of-0.2.0.md)
- [Figures between e9dc277 and 9de10fd](measurements/figures-while-regrouping.md)
- [The final comparison with 0.3.0](measurements/final-comparison.md)
- [The independent check of 6e405934](measurements/final-independent-check.md)
- [Final review](measurements/final-review.md)
- [Following the manual as a new user](measurements/first-installation.md)
- [Fuzzing](measurements/fuzzing.md)
- [48 to 192 nodes with 720 windows](measurements/growth-with-720-windows.md)
- [Queries for an incident](measurements/incident-queries.md)
- [The independent check of cluster version 3](measurements/independent-check-of-cluster-version-3.md)
- [What the independent checks covered](measurements/independent-checks.md)
- [The last tuning of the write path](measurements/last-tuning.md)
- [The leads of 0.4.0](measurements/leads-of-0.4.0.md)
- [What our libraries, protocols and kernel require](measurements/library-obligations.md)
- [The cost of matcher 5](measurements/matcher-version-5.md)
- [One-core machines, after credits, delegates and rounds as tasks](measurements/one-core-machines.md)
- [Why most reads failed under overload and power losses](measurements/reads-under-power-losses.md)
- [The relaxed checks of 0.4.0, and the tests of open bugs](measurements/relaxed-checks.md)
- [Review of the changed checks](measurements/review-of-changed-checks.md)
- [Review of the checks for surviving copies](measurements/review-of-surviving-copy-checks.md)
- [Review of the loss checks after the logs kept their batches](measurements/review-of-the-checks-for-kept-batches.md)
- [Rolling upgrades and rotations behind a balancer](measurements/rolling-restarts.md)
- [Keeping rounds ahead of ingest on separate machines](measurements/rounds-on-the-fleet.md)
- [Scaling](measurements/scaling.md)
- [Random seeds after the fixes of evidence and recovery](measurements/seeds-after-the-evidence-fixes.md)
- [Seeds and scripts after the fixes of retries and limits](measurements/seeds-and-scripts-after-the-retry-fixes.md)
- [The seeds and scripts after the last fixes](measurements/seeds-and-scripts-of-cluster-version-3.md)
- [A slow machine among hundreds: the output of the script](measurements/slow-machines-among-hundreds-in-full.md)
- [A slow machine among hundreds](measurements/slow-machines-among-hundreds.md)
- [Stages at part load](measurements/stages-at-part-load.md)
- [Stock traffic from the socket to the log](measurements/stock-traffic.md)
- [The code beside its reference codebases](measurements/style-review.md)
- [Where the slowest reads of a burst spend their time](measurements/tail-of-reads-in-a-burst.md)
- [The time of the test suite](measurements/test-time.md)
- [Wake-ups at part load](measurements/wake-ups-at-part-load.md)
- [What the seeds and `verify` draw together](measurements/what-the-seeds-draw.md)
- [Where the time goes: the output of the script](measurements/where-the-time-goes-in-full.md)
- [Where the time goes on 500 machines](measurements/where-the-time-goes.md)
- [Checking regrouping and whole traces from outside](measurements/whole-trace-checks.md)
- [The workload and how it is measured](measurements/workload.md)

## Bugs

A symptom, its cause and its fix. [Known issues](../docs/known-issues.md) lists those that are open.

- [Adding a backup left every node joining](bugs/added-backup-deadlock.md)
- [An added backup kept a shorter retention](bugs/added-backup-kept-a-short-retention.md)
- [An added backup repeated audit events](bugs/added-backup-repeated-audit-events.md)
- [`ledger export` refused to replace a compacted backup that had been added](bugs/added-compacted-backup-was-not-replaceable.md)
- [An added erasure was missing from lists, drops and its receipt](bugs/added-erasure-sequences.md)
- [`recover` did not report a newly added partition that was lost](bugs/added-partition-unknown-to-survivors.md)
- [The receipt of an added erasure omitted a download of its rider](bugs/added-receipt-omits-download.md)
- [An adopted link tombstone stopped the expiry of all others for 13 hours](bugs/adopted-link-tombstones-outlive-the-horizon.md)
- [Adopted tombstones counted as saved in a backup](bugs/adopted-tombstones-look-saved.md)
- [A node could never join recovered controllers after a raise of the link horizon](bugs/adoption-without-a-cluster-version.md)
- [A count had a provisional row that a new alias selected](bugs/alias-after-the-probe-of-a-count.md)
- [Large answers were built whole, outside the memory budget](bugs/answers-outside-the-memory-budget.md)
- [The test of faults in a round checked a node before its timeout](bugs/attempt-test-precedes-the-prepare-timeout.md)
- [A restore forgot a stolen disk](bugs/attestation-missing-from-backup.md)
- [The simulation's audit read a record that a damaged JSON part never held](bugs/audit-misreads-damaged-json-part.md)
- [A downloaded backup left no audit event](bugs/backup-download-audit.md)
- [The scheduled export replaced the last copy of a tombstone](bugs/backup-of-another-history.md)
- [An empty storage replica made logs discard their last copies](bugs/backups-confirmed-by-an-empty-replica.md)
- [A log discarded the last copy of a batch before it was stored again](bugs/backups-discarded-before-their-resend.md)
- [A log did not pass an erasure while both storage nodes were down](bugs/backups-hold-erasures-during-a-storage-outage.md)
- [The inherited key of another rider's row matched as a rider](bugs/base-object-of-another-row.md)
- [A benchmark restarted a node before the killed one had exited](bugs/benchmark-restart-race.md)
- [One missing or unreadable file blocked a buffer](bugs/buffer-blocked-by-one-file.md)
- [A sender buffer could be opened twice under two spellings of its path](bugs/buffer-lock-by-path.md)
- [The callee could close an idle connection first](bugs/callee-closes-an-idle-connection.md)
- [Running nodes used the controllers of another cluster](bugs/calls-to-another-cluster.md)
- [A change of the secret hid a missing ledger](bugs/changed-secret-hides-missing-ledger.md)
- [The chart let empty controllers form a second cluster, and had no restore](bugs/chart-join-list.md)
- [The Go client waited for ever in two cases](bugs/client-waits-without-limit.md)
- [Clients that never read held every connection slot](bugs/clients-that-never-read.md)
- [A segment that was deleted without a descriptor was never repaired](bugs/closed-segment-loss.md)
- [Two commands reported success without their work](bugs/commands-report-false-success.md)
- [Links read the horizon of a node's file](bugs/committed-link-horizon.md)
- [A cluster without its ledger completed erasures and reported healthy writes](bugs/completion-without-ledger.md)
- [Concurrent dry runs all timed out](bugs/concurrent-dry-runs-all-time-out.md)
- [Configured rules came too late, or stopped an upgraded cluster](bugs/configured-rules-at-start.md)
- [The rules of a configuration file were ignored](bugs/configured-rules-were-ignored.md)
- [A query could return a linked record at an offset that a rollback used again](bugs/confirmed-offsets-after-a-rollback.md)
- [A conflict with a batch without stored records got 503 while a node was down](bugs/conflict-with-an-empty-batch.md)
- [A chart failed when two series started far apart within one bar](bugs/console-chart-fails-after-two-starts-in-a-bar.md)
- [The console drew wrong bars for irregular series](bugs/console-draws-irregular-series-wrongly.md)
- [The console filed what was not reviewed, and lost selected identifiers](bugs/console-files-unreviewed-erasures.md)
- [Charts of counters and histograms](bugs/console-metric-charts.md)
- [The console misstated a drop, the stored bytes and a killed node](bugs/console-misstates-drops-and-nodes.md)
- [The console showed wrong or stale answers](bugs/console-shows-stale-answers.md)
- [A contradicting attestation was accepted and ignored](bugs/contradicting-attestation.md)
- [A controller leader that was cut off from storage kept its role](bugs/controller-leader-cut-off.md)
- [A controller leader that loses large packets can keep its leadership](bugs/controller-leader-without-large-packets.md)
- [Controllers with conflicting histories have no quorum](bugs/controllers-with-conflicting-histories.md)
- [After a zone outage, both copies stayed in one zone](bugs/copies-in-one-zone.md)
- [No budget counted the copies of a metric scope](bugs/copies-of-metric-scopes.md)
- [`veto-before-value-pattern` counted a record before it had to be queryable](bugs/count-before-the-record-was-queryable.md)
- [A count included an erased record](bugs/count-of-an-erased-record.md)
- [A count returned a late-linked record](bugs/count-returned-a-late-linked-record.md)
- [Queued counts each masked a burst again](bugs/counts-repeat-the-mask-of-a-burst.md)
- [A nearly full collector crashed at its start](bugs/crash-while-replicas-open.md)
- [Token and CA files with a byte order mark were refused](bugs/credential-files-with-a-byte-order-mark.md)
- [One cut link blocked every erasure](bugs/cut-link-blocks-erasures.md)
- [A collector that cannot reach storage](bugs/cut-off-collector.md)
- [A test damaged a file that the database did not use](bugs/damage-in-an-unused-file.md)
- [An erasure that was filed in NFD missed NFC after the upgrade](bugs/decomposed-erasure-after-upgrade.md)
- [Decorated values were filed and erased nobody](bugs/decorated-values-erase-nobody.md)
- [A deferred link hid a late link](bugs/deferred-link-settles-a-late-link.md)
- [The demo did not expect linked records to go](bugs/demo-counts-linked-records.md)
- [Deposits filled a disk that was already critical](bugs/deposits-fill-a-critical-disk.md)
- [A derived link outlived its veto, and erased another person's trace](bugs/derived-link-outlives-its-veto.md)
- [Sort orders, line numbers and service principals kept linked records](bugs/descriptions-keep-linked-records.md)
- [Running out of file descriptors](bugs/descriptor-exhaustion.md)
- [The digest of an erased value under a key that is merged later](bugs/digest-after-a-key-merge.md)
- [A failed directory fsync was retried](bugs/directory-fsync.md)
- [The discovery cursor never advanced under steady late links](bugs/discovery-cursor-under-steady-late-links.md)
- [Discovery could read the link rows of a lost history](bugs/discovery-in-a-lost-history.md)
- [Linked records stayed where copies differed](bugs/discovery-reads-one-copy.md)
- [A disk that filled early had no retention reserve](bugs/disk-fills-before-its-reserve.md)
- [The loss of one disk just before a promotion needs `recover`](bugs/disk-lost-before-a-promotion.md)
- [A diverged storage replica erased the trace of another rider](bugs/diverged-storage-derives-a-link-without-its-veto.md)
- [The newest batch of a diverged log could get another position](bugs/diverged-tail-gets-a-new-position.md)
- [An ID after a dotted operator survived](bugs/dotted-operator.md)
- [A download gave up at once while the holder was paused](bugs/download-beside-a-paused-holder.md)
- [A first download blocked unrelated erasures](bugs/download-blocks-erasures.md)
- [The download directory kept erased riders](bugs/download-directory-keeps-erased-riders.md)
- [A collector with a full disk could not be drained](bugs/drain-of-a-full-disk.md)
- [`--include-related` erased a driver who was named only in nested text](bugs/driver-in-nested-text.md)
- [`--include-related` erased a driver who was named under a key such as `vehicle.telemetry`](bugs/driver-under-the-key-of-a-program.md)
- [Drop counts lost a service name when the leader changed](bugs/drops-lose-service-name.md)
- [An erasure from an added backup reported too few dropped records](bugs/drops-of-added-erasures.md)
- [A dry run differed from its erasure in three ways](bugs/dry-run-differs-from-its-erasure.md)
- [A dry run during the upgrade scan reported a shared trace that does not exist](bugs/dry-run-during-the-upgrade-scan.md)
- [A dry run said 0 for records that went with their stored owner](bugs/dry-run-ignores-the-verdict-of-a-round.md)
- [The dry run of a file never finished on a slow cluster](bugs/dry-run-of-a-file-times-out.md)
- [A dry run omitted linked records](bugs/dry-run-omits-linked-records.md)
- [A dry run failed for a rider in a large batch job](bugs/dry-run-reads-a-shared-trace.md)
- [A dry run missed the traces whose naming record was not stored](bugs/dry-run-without-link-rows.md)
- [A recovery stores the attempts of a deposed leader beside their retries](bugs/duplicates-from-the-suffix-of-a-deposed-seed.md)
- [A span without an end lasted over 500 years in counts](bugs/duration-without-its-start.md)
- [An election between two completions left erasures without a count](bugs/election-between-completions-loses-counts.md)
- [An election made every open count a lower bound](bugs/election-makes-a-count-a-lower-bound.md)
- [Elections between a disk snapshot and its restore](bugs/elections-after-a-rollback.md)
- [An empty span name matched no filter](bugs/empty-span-name.md)
- [An ended export listed only some of the files to delete](bugs/ended-export-omits-downloads.md)
- [An ended export reported revision 1](bugs/ended-export-reports-revision-1.md)
- [A log replica could acknowledge an erasure past entries that it replaced while it opened](bugs/entries-replaced-while-a-replica-opens.md)
- [A scenario expected an overwritten entry that nothing had overwritten](bugs/entry-that-awaits-a-snapshot.md)
- [Equal log lines were lost after a gRPC timeout at a paused node](bugs/equal-lines-after-a-grpc-timeout.md)
- [Equal log lines that a Collector had converted were lost](bugs/equal-lines-from-a-collector.md)
- [Equal log lines were lost after a 503, a change of leader or a gateway's queue](bugs/equal-log-lines-across-faults.md)
- [Equal log lines of one millisecond were taken for retries](bugs/equal-log-lines.md)
- [An erased batch returned to the disk after an interrupted truncation](bugs/erased-batch-of-an-interrupted-truncation.md)
- [An erased rider who kept sending stalled other erasures](bugs/erased-hot-rider.md)
- [The drop counts showed an erased ID in a service name](bugs/erased-id-in-service-name.md)
- [An erasure destroyed the last evidence of a damaged link](bugs/erasure-before-link-recovery.md)
- [An erasure during the upgrade scan kept and removed the wrong records](bugs/erasure-during-the-upgrade-scan.md)
- [Large erasure files beside other load got a node killed](bugs/erasure-files-beside-other-limits.md)
- [A burst of erasures in a storage outage filled the disks of the controllers](bugs/erasure-fills-the-disks-of-the-controllers.md)
- [An erasure is listed twice after two rollbacks](bugs/erasure-listed-twice-after-rollbacks.md)
- [An erasure that was open at the upgrade left linked records](bugs/erasure-open-at-the-upgrade.md)
- [An erasure under an exempt key did not follow its merge](bugs/erasure-under-a-merged-exempt-key.md)
- [A later exemption reached an erasure that a backup added](bugs/exemption-before-added-erasure.md)
- [A recovery of the controllers suspended an exemption](bugs/exemption-lost-in-a-recovery.md)
- [A node that died during a response gave exit code 1 instead of 3](bugs/exit-code-of-an-interrupted-response.md)
- [A full disk kept expired records](bugs/expiry-on-a-full-disk.md)
- [An export kept rows whose links the recovery of a log had lost](bugs/export-across-a-log-recovery.md)
- [Damaged export files](bugs/export-damage.md)
- [A running export failed when its holder restarted](bugs/export-fails-with-its-holder.md)
- [Erasures of other riders kept an export from being ready](bugs/export-filter-saturates.md)
- [An export held records that were sent after its 202](bugs/export-holds-later-records.md)
- [A running export kept a linked row behind an outdated veto](bugs/export-keeps-a-row-behind-an-outdated-veto.md)
- [An export kept the rows that a later alias links](bugs/export-keeps-alias-linked-rows.md)
- [A running export lost the records of a trace whose mention is vetoed later](bugs/export-misses-a-later-veto.md)
- [An export kept the records that the upgrade scan had linked](bugs/export-misses-the-upgrade-scan.md)
- [A ready export lacked the records that expired while it ran](bugs/export-omits-expired-records.md)
- [An export serves linked records whose evidence expired before its lookup](bugs/export-outlasts-its-evidence.md)
- [An export outlived the links of its rows](bugs/export-outlives-its-links.md)
- [An export replaced the only copy of a revocation](bugs/export-overwrites-revocations.md)
- [An export raised the count of kept traces](bugs/export-raises-the-count-of-kept-traces.md)
- [An export copied a large resource for each row](bugs/export-repeats-large-resource.md)
- [An export lost a row with an affixed ID that queries keep](bugs/export-withdraws-an-affixed-id.md)
- [Eight exports beside ingest took a node past 1 GiB](bugs/exports-beside-ingest-exceed-memory.md)
- [A node whose database fails to open can panic](bugs/failed-open-panics.md)
- [`recover` did not use the run of a failed round once every row shard was lost](bugs/failed-run-after-the-loss-of-all-shards.md)
- [A failed run omitted too much, and too little, after a loss of links](bugs/failed-run-and-lost-links.md)
- [Two failing batches blocked a sender's partition, and a slow link its buffer](bugs/failing-batches-block-a-sender.md)
- [The faults of `slow-and-lost-tasks` did not always provoke their events](bugs/faults-that-provoked-no-event-of-a-round.md)
- [A file erased a driver's number as a rider, and left riders after exit code 0](bugs/file-checks-compare-with-one-form.md)
- [An erasure file refused exact Snowflake IDs as rounded](bugs/file-refuses-snowflake-ids.md)
- [A file erased riders that it did not list, and skipped some that it did](bugs/file-rows-outside-the-table.md)
- [A file within the limits could not be filed](bugs/file-with-many-subjects.md)
- [A filing waits for its search for shared traces](bugs/filing-waits-for-its-owner-search.md)
- [Finished exports took a node beyond 1 GiB](bugs/filters-of-held-exports.md)
- [Filters that silently meant something else](bugs/filters-that-changed-their-meaning.md)
- [A collision of fingerprints hid another person's row](bugs/fingerprint-collision-hides-a-row.md)
- [A fixed word counted as another rider](bugs/fixed-word-as-a-rider.md)
- [A flood of one token at a leader refuses other tokens](bugs/flood-at-a-leader.md)
- [A follower at its reserve kept batches in its log, which blocked erasures](bugs/follower-at-the-reserve-blocks-erasures.md)
- [A retry reported another position after a recovery without any election](bugs/follower-tail-loses-its-position.md)
- [Followers spilled past the quota, and then could not free their disks](bugs/followers-without-space.md)
- [A footer that counted the header erased a rider](bugs/footer-counts-the-header.md)
- [`jq .` made a receipt invalid](bugs/formatted-receipt-is-invalid.md)
- [Arrivals of a controller outage lie in the future](bugs/future-arrivals-after-an-outage.md)
- [A recovery during a restore lost a newer tombstone](bugs/gap-during-restore.md)
- [A gateway that had filled its disk discarded batches as it drained](bugs/gateway-fills-its-disk.md)
- [The shipped gateway lost batches after its 200](bugs/gateway-loses-accepted-batches.md)
- [A gateway never drained its backlog on a slow link](bugs/gateway-on-a-slow-link.md)
- [The start script of a gateway refused a subdirectory of a dedicated volume](bugs/gateway-refuses-a-bind-mount.md)
- [A gateway that restarts with a full disk loses acknowledged batches](bugs/gateway-restart-with-full-disk.md)
- [The gateway's split lost and duplicated logs](bugs/gateway-splits-ordinary-requests.md)
- [A handover refused batches while the disk of the leader made progress](bugs/handover-during-several-slow-fsyncs.md)
- [A handover from a slow disk refused the batches in flight](bugs/handover-of-a-slow-leader.md)
- [Health was wrong after a controller election](bugs/health-after-election.md)
- [One hung storage disk stopped all ingest](bugs/hung-disk-stops-ingest.md)
- [A number that an underscore joins to "user" survives](bugs/id-joined-to-its-owner.md)
- [An identity of earlier rules vetoed a rider, or erased another](bugs/identities-of-earlier-rules.md)
- [Idle connections took a node beyond 1 GiB](bugs/idle-connections-outside-every-budget.md)
- [IDs survived in ordinary text and attributes](bugs/ids-in-ordinary-text.md)
- [IDs that the log bridges of Go send survived, and kept their traces](bugs/ids-of-go-log-bridges.md)
- [Input that the interfaces ignored or misread](bugs/ignored-input.md)
- [A recovered log skipped the only storage replica with its outcomes](bugs/import-beside-rebuilt-storage.md)
- [The index for late links during the upgrade scan had no bound on its memory](bugs/index-of-moved-records-grows.md)
- [Each row had a copy of the distinctive values of its resource](bugs/inherited-tokens-per-row.md)
- [`inspect` called a superseded control log damaged](bugs/inspect-called-a-control-log-damaged.md)
- [`inspect` exits with 0 for a damaged file that holds the subject](bugs/inspect-passes-damaged-files.md)
- [`inspect` scanned a large resource for each row](bugs/inspect-scans-a-resource-per-row.md)
- [`inspect` skipped a damaged block of an unfinished export part](bugs/inspect-skips-damaged-block.md)
- [Jaeger found no trace of an integer service, and a count separated -0 from 0](bugs/integer-service-and-negative-zero.md)
- [The erasure of a mentioned rider removed the only link of another](bugs/invalidated-owner-loses-alias-link.md)
- [A node that was cut off kept its senders](bugs/isolated-node-behind-a-load-balancer.md)
- [Jaeger found no trace for a displayed array or byte string under a subject key](bugs/jaeger-misses-displayed-subject-tags.md)
- [Jaeger missed the aliases of an ID in base64 or in braces](bugs/jaeger-skips-the-lookup-of-text-ids.md)
- [Jaeger displayed tags that a search did not find](bugs/jaeger-tags-of-every-source.md)
- [A job stopped being shared when its riders became uncertain](bugs/job-of-probable-riders.md)
- [An erasure removed the riders that a job names only by email](bugs/job-that-names-riders-by-email.md)
- [The tombstone journal grew with expired link entries](bugs/journal-grows-with-expired-links.md)
- [One invalid JSON request took 1 GiB](bugs/json-conversion-without-a-bound.md)
- [A null bound shifted the buckets of a histogram](bugs/json-null-in-number-lists.md)
- [One JSON value of the wrong type refused a whole batch](bugs/json-wrong-type-around-records.md)
- [The kept links of a log vetoed under earlier rules](bugs/kept-links-veto-under-earlier-rules.md)
- [A key merge lost links and shared markers](bugs/key-merge-loses-links.md)
- [Nested `label_replace` calls killed a node](bugs/label-replace-exhausts-memory.md)
- [A flood of dense batches took the lock for large batches from a light token](bugs/large-batch-lock-without-a-share.md)
- [A large batch deposed its leader](bugs/large-entry-election.md)
- [Large erasures took superlinear time, and all others waited](bugs/large-erasures-are-superlinear.md)
- [Two exports of four large records killed a node](bugs/large-records-exhaust-export-memory.md)
- [Batches with a large resource were acknowledged faster than they were built](bugs/large-resource-delays-queries.md)
- [A large resource was copied into the slices for each row](bugs/large-resource-in-slices.md)
- [A resource above 4 KiB cost its size and its tokens for each row](bugs/large-resource-stored-per-row.md)
- [One large shared trace slowed every erasure](bugs/large-shared-trace.md)
- [Last copies that a recovery deleted](bugs/last-copies.md)
- [`recover` gave up records whose last copy is the run of a failed round](bugs/last-copy-in-a-failed-round.md)
- [A write that kept failing was invisible, and nothing moved](bugs/lasting-write-errors.md)
- [A new cluster started at version 1 if a controller registered late](bugs/late-controller-lowers-the-first-version.md)
- [A late link during the upgrade scan made an earlier link look redundant](bugs/late-link-covers-an-earlier-link.md)
- [A late link during the upgrade scan erased another rider's trace](bugs/late-link-ignores-unscanned-values.md)
- [A late link during the upgrade scan removed older rows of a shared trace from an export](bugs/late-link-omits-older-exported-rows.md)
- [A late link succeeds with fewer than two witnesses](bugs/late-link-with-one-witness.md)
- [Link tombstones used up the disk reserve of storage nodes](bugs/late-links-fill-the-disk-reserve.md)
- [A discovery erased a shared trace through a late marker](bugs/late-marker-in-a-pass.md)
- [A node that started after a recovery of the controllers shortened the retention](bugs/late-node-shortens-the-retention.md)
- [Revoked tokens were accepted by starting and by cut-off nodes](bugs/late-revocations.md)
- [A later rule brought back a record with an affixed ID](bugs/later-rule-keeps-affixed-record.md)
- [A later rule kept an exported row from an earlier erasure](bugs/later-rule-keeps-exported-row.md)
- [A leader that had missed a slot move refused batches without the controllers](bugs/leader-missed-slot-move.md)
- [The controller ignored a leader with a lower term](bugs/leader-of-a-lower-term.md)
- [A leader whose appends reached nobody kept its partition](bugs/leader-without-appends.md)
- [After a zone cut, leaderships rotated and ingest stayed at half](bugs/leaderships-rotate-after-a-zone-cut.md)
- [A learner that had missed its promotion never voted](bugs/learner-withholds-its-vote.md)
- [The ledger grew for ever while an erased person sent](bugs/ledger-grows-with-expired-links.md)
- [A lifted service drop returned after a recovery](bugs/lifted-drop-returned.md)
- [Without rounds, a linked record outlived its link](bugs/link-expires-before-linked-record.md)
- [Exports lacked records that queries returned](bugs/link-rounds.md)
- [A link row from before a jump of the uptime expired before its linked record](bugs/link-row-expires-with-the-extension.md)
- [Link rows of an erased rider outlived the completion after damaged link pages](bugs/link-rows-beside-damaged-link-pages.md)
- [The digests of erased riders stayed on a node that had stopped first for an upgrade](bugs/link-rows-of-a-lagging-upgrade.md)
- [A salvage lost the links of intact records](bugs/link-rows-of-a-salvage.md)
- [A link was searched before the identities that protect its trace had returned](bugs/link-searched-before-the-resend-of-its-veto.md)
- [Outdated controllers made link tombstones expire at once](bugs/link-tombstones-expire-after-an-uptime-jump.md)
- [Link tombstones did not expire while an erasure waited for their space](bugs/links-do-not-expire-behind-a-waiting-erasure.md)
- [Links from before an alias were lost above a budget](bugs/links-expire-above-the-budget.md)
- [Links from before an alias were lost when they expired in an outage](bugs/links-expire-in-an-outage.md)
- [Without rounds, an export outlived the links of its rows](bugs/links-expire-without-rounds.md)
- [Link tombstones expired at a late completion](bugs/links-expired-at-a-late-completion.md)
- [Links that expired early after a backlog](bugs/links-expired-early.md)
- [A listing with `start=0` covered only 24 hours](bugs/listings-from-time-zero.md)
- [Literal hyphens counted as Unicode classes](bugs/literal-hyphens-counted-as-unicode-classes.md)
- [The key `name` missed structured bodies and scope attributes](bugs/log-name-skips-nested-values.md)
- [`recover` destroyed the log and spill of a quarantined node](bugs/log-of-a-quarantined-node.md)
- [A log left other people's records out of a batch that it returned](bugs/log-omits-the-records-of-other-people.md)
- [A paused node stored the retry of a log line twice](bugs/log-retry-after-a-pause.md)
- [A mixed cluster missed a renamed `logfmt` field beside a no-break space](bugs/logfmt-probe-misses-unicode-space.md)
- [LogQL differed from a run of Loki, and the probes missed three kinds of line](bugs/logql-differs-from-a-run-of-loki.md)
- [`| json` missed an invalid value before a valid member](bugs/logql-json-error.md)
- [LogQL missed a line by its own 19-digit number](bugs/logql-long-integers.md)
- [LogQL patterns, malformed JSON and empty captures differed from Loki](bugs/logql-patterns-and-malformed-json.md)
- [LogQL returned other lines, series and values than Loki](bugs/logql-silent-differences.md)
- [`trace_id="ID"` missed lines with that label](bugs/logql-trace-id-misses-lines.md)
- [Four LogQL constructs differed from Loki where its documentation is silent](bugs/logql-undocumented-results.md)
- [`recover` ignored the spills of running logs, and the tail of a seed](bugs/logs-miss-batches-after-an-outage-of-all-nodes.md)
- [A LogQL filter on a label with `_extracted` differed from its display](bugs/loki-displaced-label-differs-from-its-display.md)
- [A LogQL filter missed a label that its line displays](bugs/loki-filter-misses-a-displayed-label.md)
- [Loki's `labels` omitted displayed metadata](bugs/loki-labels-of-fields.md)
- [One line with a long key made `json` quadratic](bugs/long-json-key-stalls-logql.md)
- [A placeholder of 22 characters in the trace ID field is one trace](bugs/long-placeholder-read-as-base64.md)
- [A lookup trusted an erasure under a merged exempt key](bugs/lookup-after-exempt-merge.md)
- [The trips under `tripsByUserId` counted as riders](bugs/lookup-results-name-riders.md)
- [The reported period of a loss is late after an outage](bugs/loss-period-after-an-outage.md)
- [The reported period of a loss started after its first records](bugs/loss-period-starts-late.md)
- [Two losses that `recover` did not state](bugs/losses-that-recover-omitted.md)
- [A replaced controller kept its vote](bugs/lost-controller-vote.md)
- [A node dropped a lost provisional entry before it had its link tombstone](bugs/lost-entry-left-before-its-link.md)
- [A lost identity vetoes no mention](bugs/lost-identity-vetoes-nothing.md)
- [A lost link page let an erasure destroy a shared trace](bugs/lost-link-page.md)
- [A recovery of the controllers loses a read barrier](bugs/lost-read-barrier.md)
- [Receipts lost `links_lost_at` with the controllers](bugs/lost-recovery-reports.md)
- [After the upgrade, the retry of a lost batch omitted the record of another rider](bugs/lost-retry-after-a-released-mention.md)
- [The retry of a lost batch omitted the record of another rider](bugs/lost-retry-omits-another-rider.md)
- [The retry of a lost batch brought back erased records](bugs/lost-retry-restores-erased-records.md)
- [The batches of a lost segment did not return from a log](bugs/lost-segment-beside-a-log-copy.md)
- [A lost `state` file made a missing segment look expired](bugs/lost-state-file.md)
- [`recover` gave up lost storage although a collector had the batches](bugs/lost-storage-ignores-log-files.md)
- [Each machine check that timed out left the child of its script running](bugs/machine-check-leaks-children.md)
- [The gRPC server served malformed HTTP/2 requests](bugs/malformed-http2-requests.md)
- [Many slow readers of small pages used up the query memory](bugs/many-slow-readers.md)
- [A trace of eight riders kept its linked records after a controller recovery](bugs/marker-of-a-lost-erasure.md)
- [A slow refusal, a false warning, and a drained pod that joined again](bugs/markers-and-refused-binaries.md)
- [A mention erased the trace of another rider](bugs/mention-without-its-earlier-identity.md)
- [The memory limit of a merge ignored that of the node](bugs/merge-ignores-node-memory.md)
- [A merged key imposed its value pattern](bugs/merge-imposed-a-pattern.md)
- [A merge indexed the tokens of a resource under the wrong block](bugs/merge-shifts-inherited-tokens.md)
- [Rounds fell further behind once their backlog was merged](bugs/merged-backlog-starves-rounds.md)
- [A merge of two ledgers disabled the tombstones of a merged key](bugs/merged-key-loses-tombstones.md)
- [Each metric stored and indexed its own copy of a large scope](bugs/metric-scope-in-every-page.md)
- [A node that had missed a slot move refused batches without the controllers](bugs/missed-slot-move.md)
- [A deleted log file stopped its partition](bugs/missing-log-file.md)
- [Replicas of 0.4.0 gave another result for `json` with a list](bugs/mixed-cluster-keeps-space-in-json-value.md)
- [`increase` dropped a delta series beside a cumulative one](bugs/mixed-temporality.md)
- [A cluster accepted more partitions than its nodes carry](bugs/more-partitions-than-the-nodes-carry.md)
- [A retry was stored twice if its slot moved during a recovery](bugs/moving-slot-loses-kept-tail.md)
- [Columns, tags and logins counted as other riders, and a rider as a service](bugs/names-that-count-as-riders.md)
- [A new node made the counts of all open erasures lower bounds](bugs/new-node-makes-a-count-a-lower-bound.md)
- [A new storage replica waited for an unreachable peer before each segment](bugs/new-replica-behind-a-broken-link.md)
- [NaN and infinite attributes matched no filter](bugs/non-finite-values-in-filters.md)
- [The ID of a trip counted as a rider](bugs/object-after-the-word-user.md)
- [A tombstone of e9dc277 on `service.name` keeps dropping records](bugs/old-tombstone-on-service-name.md)
- [A restored backup of 7554404 skipped the upgrade of the matcher](bugs/older-backup-skips-upgrade.md)
- [A rule change during an erasure left two different copies](bugs/open-erasure-splits-copies.md)
- [IDs survived in Sequelize logs, flattened filters and MAC addresses](bugs/orm-parameters-survive.md)
- [Another erasure removed the only evidence of a rider's link](bugs/other-erasure-loses-alias-link.md)
- [Three effects of a rule change](bugs/outdated-identities-that-remain.md)
- [An export kept linked records because of a value that is no identity any more](bugs/outdated-identity-in-an-export.md)
- [A long window expired records from before a rule change without their links](bugs/outdated-records-of-a-long-window.md)
- [Erasures removed shared traces from before a rule change](bugs/outdated-shared-traces.md)
- [A restore that no witness saw took the last 100 ms](bugs/overwritten-acknowledged-batch.md)
- [An overwritten batch blocked erasures on nearly full disks](bugs/overwritten-batch-on-full-disks.md)
- [The simulation counted an overwritten entry as a copy](bugs/overwritten-entry-counted-as-a-copy.md)
- [A failed attempt to erase the rider's own address in a job of addresses](bugs/own-address-in-a-job.md)
- [An owner from before an alias erased the summary of a shared trace](bugs/owner-before-an-alias.md)
- [Paging across an unwitnessed rollback repeated or skipped records](bugs/paging-across-a-rollback.md)
- [Parquet changed times after the year 2262](bugs/parquet-clamps-time.md)
- [A value pattern doubled at each merge of rules](bugs/pattern-doubled-in-a-merge.md)
- [A value pattern prevented the repetition of an erasure](bugs/pattern-prevented-a-repeated-erasure.md)
- [SQL placeholders exceeded the probe limit](bugs/placeholders-exceeded-the-probe-limit.md)
- [The retry of a moved resent batch was stored twice](bugs/position-of-a-resent-batch.md)
- [Two batches report one position after a log recovery](bugs/position-reused-after-a-log-recovery.md)
- [The account of a process matched a rider](bugs/process-account-matches-a-rider.md)
- [Labels from maps and small doubles differed from those of Prometheus](bugs/prometheus-label-text.md)
- [PromQL ran far beyond its timeout](bugs/promql-evaluation-ignores-timeout.md)
- [A provisional node took no copy although no other node could](bugs/provisional-node-blocks-repair.md)
- [The test of a quarantined survivor depended on the placement](bugs/quarantine-test-depended-on-placement.md)
- [After a raise of `link_horizon`, receipts claim too much](bugs/raised-horizon-is-not-recorded.md)
- [A raised retention outlived the link evidence of the ledger](bugs/raised-retention-outlives-link-evidence.md)
- [A raw deflate stream that ends with the checksum of zlib is refused](bugs/raw-deflate-with-a-checksum-is-refused.md)
- [The replays of one erased phone stopped all reads](bugs/read-barrier-stops-all-reads.md)
- [After a restart of the controllers, reads waited for every open erasure](bugs/read-barrier-waits-for-earlier-erasures.md)
- [One failed read at the start reset an intact database](bugs/read-error-at-start-resets-databases.md)
- [Read errors of 4 s reset the state of every running controller](bugs/read-error-resets-running-controllers.md)
- [Reads mask a burst of erasures once, not once each](bugs/reads-during-a-burst.md)
- [Reads gave up on stalled storage after 5 to 8 s of their 30](bugs/reads-during-a-storage-stall.md)
- [A cluster without its ledger answered reads as complete](bugs/reads-without-the-ledger.md)
- [A receipt listed no download where it could not know](bugs/receipt-cannot-know-downloads.md)
- [A receipt omitted a download that a later alias links](bugs/receipt-omits-alias-linked-download.md)
- [A receipt omitted a download that recovered controllers had missed](bugs/receipt-omits-download-after-recovery.md)
- [A receipt omitted the downloads of a node whose drain the recovered controller had missed](bugs/receipt-omitted-downloads-of-a-drained-node.md)
- [`receipt verify` passes a file that shows other content](bugs/receipt-with-an-unsigned-member.md)
- [Receipts did not state the links that a restore or a recovery had lost](bugs/receipts-after-lost-links.md)
- [Receipts state three more possible losses](bugs/receipts-state-possible-losses.md)
- [A record counted for two erasures across an election](bugs/record-counts-twice-after-an-election.md)
- [`recover` gave up records that a replaced copy had intact](bugs/recover-beside-a-replaced-copy.md)
- [`recover` destroyed records that the followers had in their Raft logs](bugs/recover-destroyed-unspilled-records.md)
- [`recover` destroyed replicas that held the last copy](bugs/recover-destroys-unreadable-replicas.md)
- [`recover` reported regrouped records as destroyed](bugs/recover-reports-regrouped-records.md)
- [A recovered controller never led if its directory was quarantined](bugs/recovered-controller-stays-quarantined.md)
- [A recovery of the controllers lost an accepted erasure that a survivor had](bugs/recovery-copies-the-log.md)
- [A recovery flag in the unit of a running node took effect at the next outage](bugs/recovery-flag-in-a-unit.md)
- [A recovery of the controllers removed other people's records](bugs/recovery-forgets-protecting-rules.md)
- [`recover` passed over the most recent log](bugs/recovery-ignores-a-leaving-log.md)
- [`recover` ignored a directory whose name another had taken](bugs/recovery-ignores-a-replaced-directory.md)
- [`recover` gave up batches that a surviving collector held](bugs/recovery-ignores-surviving-copies.md)
- [A recovery on a controller that the group had replaced](bugs/recovery-on-a-replaced-controller.md)
- [Recovered controllers served beside controllers that were only stopped](bugs/recovery-served-beside-other-controllers.md)
- [Recovery from faults at 70% of the peak rate](bugs/recovery-under-load.md)
- [A reference kept the identifier of another row](bugs/reference-holds-value-of-another-row.md)
- [A repeated erasure completed before a late link that preceded it](bugs/refiled-erasure-before-its-late-link.md)
- [Filing a file again after a merge of keys filed nothing](bugs/refiling-after-a-merge.md)
- [A UUID without dashes and a number with separators were other riders](bugs/reformatted-ids-survive.md)
- [A cluster on new machines accepts a recent offline token](bugs/reformed-cluster-offline-token.md)
- [Refused batches kept a leader overloaded](bugs/refusals-keep-a-leader-overloaded.md)
- [An attempt that had got a 409 linked its traces](bugs/refused-attempt-links-its-traces.md)
- [The resend of an overwritten attempt stored a batch that had got a 409](bugs/refused-attempt-stored-by-a-resend.md)
- [A gateway discards every batch, and nothing alerts](bugs/refused-batches-without-a-metric.md)
- [A gRPC call beyond the budget could fail permanently](bugs/refused-grpc-call-became-a-permanent-error.md)
- [What was kept of a submission that CI refused](bugs/refused-submission.md)
- [One regular expression blocked all reads](bugs/regex-query-blocks-all-reads.md)
- [A recovery stored the last batch of its seed twice](bugs/regrouped-tail-is-stored-twice.md)
- [Regular expressions took nodes of 1 GiB to 3 GiB](bugs/regular-expressions-outside-every-budget.md)
- [Two forms of a rejected record linked nothing](bugs/rejected-forms-without-a-link.md)
- [A rejected record left its trace unlinked](bugs/rejected-record-left-its-trace.md)
- [Related identifiers were missing, or wrongly shared](bugs/related-identifiers-are-missed.md)
- [Related identifiers erased other people](bugs/related-identifiers-erase-others.md)
- [The identities in a released log protected no trace before their resend](bugs/released-log-vetoes-nothing.md)
- [Leads that had never been tried](bugs/remaining-leads.md)
- [A record that was removed before its alias leaves no link](bugs/removal-before-an-alias.md)
- [Receipts gave wrong counts as exact](bugs/removed-count-is-wrong.md)
- [A renumbered erasure lost its idempotency key](bugs/renumbered-idempotency-keys.md)
- [The same subjects in another order got 409](bugs/reordered-subjects.md)
- [A repair replaced acknowledged records with those of a lost history](bugs/repair-from-a-lost-history.md)
- [A replaced storage replica deleted the last copy at its return](bugs/replaced-copy-returns-without-a-leader.md)
- [A replaced log was deleted without a comparison](bugs/replaced-diverged-log.md)
- [A replaced storage replica was deleted with the last copy of a lost history](bugs/replaced-diverged-storage.md)
- [A replaced log replica is destroyed with the last copy of its batches](bugs/replaced-log-is-destroyed-with-its-batches.md)
- [A replacement log that died after its promotion cost the quorum](bugs/replacement-log-costs-the-quorum.md)
- [Needless replacements delayed erasures after a storage stall](bugs/replacements-after-a-storage-stall.md)
- [A retry gets its 200 while one disk holds the batch](bugs/replay-from-the-only-log-of-a-recovery.md)
- [The upgrade let a linked record of an erased rider return](bugs/replay-under-a-former-trace-id.md)
- [Connections within requests took a node beyond 1 GiB](bugs/requests-in-progress-outside-every-budget.md)
- [Diverged storage and a full spill waited for each other](bugs/resend-beside-a-full-spill.md)
- [A diverged log lost the drop counts that it still had](bugs/resent-drop-counts.md)
- [A receipt miscounted the removals after a resend](bugs/resent-link-lowers-removed-count.md)
- [A receipt omitted a download that a resent batch links](bugs/resent-link-omits-download.md)
- [A restart lost an overwritten batch before its resend](bugs/restart-before-a-resend.md)
- [A restarted seed stored the retries of its kept batches again](bugs/restart-of-a-seed.md)
- [A discovery that started again for ever](bugs/restarting-discovery.md)
- [Frequent restarts of storage nodes starved the rounds](bugs/restarts-starve-rounds.md)
- [A retry did not restore another rider's record in an erased trace](bugs/restoration-beside-an-erased-rider.md)
- [The retry of a partly lost batch stored the records of a dropped service](bugs/restoration-stores-dropped-services.md)
- [After a partial loss, retries got 503 for over a minute](bugs/restorations-waited-in-turn.md)
- [A restored cluster served before it had the link tombstones](bugs/restore-before-link-tombstones.md)
- [A restore replaced the committed settings with those of the files](bugs/restore-reverted-the-settings.md)
- [A restore took outdated settings from a backup of 0.4.0](bugs/restore-took-outdated-settings.md)
- [A count includes restored records twice](bugs/restored-rows-counted-twice.md)
- [A resumed leader of a lost history stopped its partition](bugs/resumed-leader-stops-partition.md)
- [Retention removed the only evidence of a link under a later alias](bugs/retention-loses-alias-link.md)
- [A shorter retention deletes "up to 0" records, and then all](bugs/retention-preview-omits-the-spill.md)
- [A repeated recovery command discarded a completed erasure](bugs/retried-controller-recovery.md)
- [After a log recovery, a retry was stored twice and drop counts were lost](bugs/retry-after-a-log-recovery.md)
- [A recovered log confirmed retries of batches that it never had](bugs/retry-after-an-interrupted-snapshot.md)
- [A retry erased a shared trace after a loss of links](bugs/retry-after-link-loss.md)
- [A retry got 413 after a rule change](bugs/retry-after-rule-change.md)
- [After the loss of all logs, every retry was stored again](bugs/retry-after-the-loss-of-all-logs.md)
- [A retry after the loss of all idempotency tables](bugs/retry-after-the-loss-of-all-tables.md)
- [A retry after two losses brought back an erased record](bugs/retry-after-two-losses.md)
- [A retry before the resend of its batch gets a new answer (open)](bugs/retry-before-a-resend.md)
- [A retry did not restore a lost record of a trace that mentions an erased rider](bugs/retry-beside-a-vetoed-mention.md)
- [An early retry kept a log from returning a partly lost batch](bugs/retry-ends-the-return-of-a-log.md)
- [A retry erased a shared trace from before a rule change](bugs/retry-erases-old-shared-trace.md)
- [A log line without a time was stored again after a 503](bugs/retry-of-a-log-line-without-a-time.md)
- [The checker took a batch that was stored again for expired](bugs/retry-of-a-lost-batch-starts-a-new-retention.md)
- [The retry of a lost batch was confirmed and not stored](bugs/retry-of-a-lost-batch.md)
- [The retry of a partly lost batch restored nothing](bugs/retry-of-a-partly-lost-batch.md)
- [The retry of a mention erased the trace of another rider](bugs/retry-of-a-vetoed-mention.md)
- [A retry was stored twice although its idempotency record had survived](bugs/retry-of-the-tail-of-a-seed.md)
- [Linked records stayed after a log had returned their naming batch](bugs/returned-batch-loses-its-links.md)
- [`rewind-queue` wrote to the queue of a running Collector](bugs/rewind-edits-a-running-queue.md)
- [A rotation of the secret leaves files that do not work](bugs/rotation-files.md)
- [A round took records past the upgrade scan](bugs/round-bypasses-the-upgrade-scan.md)
- [A round fell inside a count of remote calls](bugs/round-inside-a-call-count.md)
- [A round failed if it lost both replicas of a partition](bugs/round-lost-both-replicas.md)
- [The minimum and maximum of large integers were rounded](bugs/rounded-bounds-of-large-integers.md)
- [Rounds stalled on 500 machines](bugs/rounds-stall-under-load.md)
- [A round took the rows of a lost history](bugs/rounds-take-a-lost-history.md)
- [The 200 for a rule change preceded its effect](bugs/rule-change-answer.md)
- [A rule under another spelling created a second key](bugs/rule-under-another-spelling.md)
- [A search for links missed the veto of a new alias](bugs/rules-change-during-a-pass.md)
- [The run of a failed round returns no record of lost storage replicas](bugs/run-of-lost-storage.md)
- [`safe-to-stop` approved an outage](bugs/safe-to-stop-approves-an-outage.md)
- [Linked records stayed after `recover` with later aliases](bugs/salvage-before-an-alias.md)
- [Streaming reads missed salvaged records](bugs/scan-misses-salvaged-rows.md)
- [The controller leader decoded every export that had ever existed](bugs/scans-of-ended-exports.md)
- [Searches for late links waited for builds that they did not need](bugs/search-waited-for-builds-of-listed-batches.md)
- [A second identifier erased the other riders of a trace](bugs/second-key-erases-other-riders.md)
- [A second loss stored the restored records of a batch twice](bugs/second-loss-stores-restored-records-twice.md)
- [Bringing matcher version 3 to existing clusters](bugs/second-matcher-upgrade.md)
- [A second member of a oneof dropped the first without a word](bugs/second-member-of-a-oneof.md)
- [The second raw deflate stream of a body is ignored](bugs/second-raw-deflate-stream-is-ignored.md)
- [After a second recovery, a late node shortened the retention](bugs/second-recovery-forgets-the-ingest.md)
- [After two skips, a sequence was used twice](bugs/second-skip-of-sequences.md)
- [A second YAML document of the configuration was ignored](bugs/second-yaml-document.md)
- [The selection of evidence took a node to its memory limit](bugs/selection-of-evidence-nears-the-memory-limit.md)
- [The sender never left a connection that timed out](bugs/sender-keeps-dead-connection.md)
- [One large batch on a slow link blocked a buffer](bugs/sender-timeout-on-slow-links.md)
- [Separately merged copies needed `recover` although no row was lost](bugs/separately-merged-copies.md)
- [Rolled-back controllers issued a sequence twice](bugs/sequence-reuse-after-rollback.md)
- [The addresses of services kept a rider's linked records](bugs/service-addresses-keep-linked-records.md)
- [What an erasure misses in memory](bugs/service-names-in-memory.md)
- [A shard kept one copy while its new node could not reach the holder](bugs/shard-repair-over-a-broken-link.md)
- [What an earlier matcher stored is not all judged again](bugs/shared-by-an-earlier-matcher.md)
- [An added key let an erased record return](bugs/shared-lookahead.md)
- [A node kept the state of every route on which it had read the ledger head](bugs/shared-reads-of-unused-routes.md)
- [The service graph omitted calls of Zipkin tracers](bugs/shared-span-ids-in-dependencies.md)
- [A shared trace lost its records after its riders had expired](bugs/shared-trace-outlives-its-riders.md)
- [A shared trace erased after an outage](bugs/short-lookaheads.md)
- [A shortened retention left a linked row in an export](bugs/shortened-retention-keeps-exported-link.md)
- [A shutdown hid a decommission](bugs/shutdown-hides-decommission.md)
- [A derived link had one copy](bugs/single-copy-of-a-derived-link.md)
- [Slots that move on from a recovered log lose their idempotency records](bugs/slots-move-on-from-a-lost-log.md)
- [PromQL failed while one replica had a slow disk](bugs/slow-disk-fails-promql.md)
- [A slow disk of a partition leader shortened the retention](bugs/slow-disk-shortens-the-retention.md)
- [A slow download ended at its first reset](bugs/slow-download-counts-as-an-outage.md)
- [One slow reader made its node refuse other queries](bugs/slow-reader-holds-query-memory.md)
- [Slow uploads of one token took the memory of all](bugs/slow-uploads-of-one-token.md)
- [Slow uploads of two tokens, or of four erasure files, held up other senders](bugs/slow-uploads-of-several-senders.md)
- [Slow uploads took every connection, and erasure requests got no response](bugs/slow-uploads-take-every-connection.md)
- [Six small faults among the leads of 0.4.0](bugs/small-leads.md)
- [A Raft snapshot failed when the leader dropped its spill](bugs/snapshot-after-a-drop.md)
- [A controller installed the snapshot of another history](bugs/snapshot-hides-a-lost-history.md)
- [`code>= 500` compared with the text " 500"](bugs/space-after-a-filter-operator.md)
- [A query lacked the batches that only storage kept through a log recovery](bugs/spill-after-a-log-recovery.md)
- [A spill that outlived the retention](bugs/spill-beyond-retention.md)
- [The split of a request divided its traces, and stored half of an undecodable one](bugs/split-divides-a-trace.md)
- [An export lost owners under a stale layout](bugs/stale-layout-loses-export-owners.md)
- [An erasure was digested under older rules than those before it](bugs/stale-rules-at-filing.md)
- [Stalled request bodies took a node beyond 1 GiB](bugs/stalled-bodies-exceed-memory.md)
- [The recovery of a standby controller deleted the receipts of the survivors](bugs/standby-recovery-discards-ledger.md)
- [A status request failed a running export](bugs/status-fails-running-export.md)
- [A status or a flag counted as another rider](bugs/status-or-flag-names-a-rider.md)
- [Leaders step down while every uplink is overloaded](bugs/step-downs-on-a-congested-network.md)
- [A node with a full disk ignored SIGTERM](bugs/stop-on-a-full-disk.md)
- [Without rounds, a stopped collector held a read barrier](bugs/stopped-collector-holds-a-read-barrier.md)
- [A node that had stopped in its drain wiped the last copy](bugs/stopped-drain-wipes-the-last-copy.md)
- [A survivor that was stopped during a recovery deleted the only copy of a request](bugs/stopped-survivor-deleted-its-log.md)
- [Recovered controllers served a subject that only a stopped survivor had erased](bugs/stopped-survivor-with-a-lost-witness.md)
- [Storage kept the old history after a restore that no witness saw](bugs/storage-of-a-lost-history.md)
- [After a log recovery, one down storage replica stopped the other](bugs/storage-waits-after-a-log-recovery.md)
- [Stored comparisons, suffixed identities and the probe limit](bugs/stored-comparisons-and-suffixed-identities.md)
- [A filing during the upgrade scan erased another rider's trace](bugs/stored-link-ignores-unscanned-values.md)
- [A round waited a minute for a stuck build](bugs/stuck-build-without-a-second-node.md)
- [Rounds chose a source again that could never supply its rows](bugs/stuck-source-of-rounds.md)
- [A swapped key and value stored the identifier in the rules](bugs/swapped-key-and-value.md)
- [A trace ID from text changed the labels of LogQL](bugs/text-trace-id-as-a-label.md)
- [A token limit charged the estimate of a request](bugs/token-limit-charged-an-estimate.md)
- [A trace ID in text gave no trace, or the wrong one](bugs/trace-id-in-text.md)
- [A log whose trace ID lacks its leading zeros outlives the erasure](bugs/trace-id-without-leading-zeros.md)
- [Trace IDs in other forms](bugs/trace-ids-in-other-forms.md)
- [A small trace lookup was refused for memory](bugs/trace-lookup-refused-for-memory.md)
- [Jaeger searches failed under a large resource](bugs/traces-count-a-resource-per-span.md)
- [A truncated download of receipts succeeded behind a proxy](bugs/truncated-receipt-download.md)
- [Two recovered controllers both served](bugs/two-recovered-controllers.md)
- [Two more texts gave a record the wrong trace](bugs/two-texts-in-the-wrong-trace.md)
- [A receipt omitted a shared trace that its erasure kept](bugs/uncounted-kept-traces.md)
- [A marker hid an undeclared key, and a value pattern listed a declared one](bugs/undeclared-keys-under-rules.md)
- [The undo of a retirement left `ca.pem` without the served authority](bugs/undone-retire-lacked-its-authority.md)
- [A node that only lost controllers knew blocks no erasure](bugs/unknown-node-after-recovery.md)
- [A late link erased a shared trace during a rule change](bugs/unlisted-batches-in-a-flush.md)
- [`recover` gave up shards that another node still had](bugs/unlisted-shard-copies.md)
- [Unsent pages filled the query memory budget](bugs/unsent-pages-fill-query-memory.md)
- [A failed write of the map confirmed a provisional node](bugs/unstored-map-confirms-node.md)
- [One untrusted certificate blocked a buffer](bugs/untrusted-node-blocks-a-buffer.md)
- [A used ingest ID got 400 or 409, depending on the node](bugs/used-id-with-invalid-body.md)
- [A user name matched a route of all riders](bugs/user-name-matches-a-route.md)
- [Arrays, CSV fields and span events were built before they were counted](bugs/values-decoded-before-they-are-counted.md)
- [An affixed ID still kept its record in four cases](bugs/variants-beyond-stored-records.md)
- [A rider's own ID with a suffix kept their record](bugs/variants-of-an-erased-id.md)
- [The verification could report a segment that the store had removed](bugs/verification-of-a-removed-segment.md)
- [An erasure missed the veto in a partition that was added during its pass](bugs/veto-in-an-added-partition.md)
- [A dropped mention expired before its veto was withdrawn](bugs/vetoed-mention-expires-before-its-veto.md)
- [Three states that need an operator (open)](bugs/waits-after-several-faults.md)
- [A search skips a window with records from before a rule change](bugs/window-arrival-is-no-lower-bound.md)
- [A wipe left the records behind a symbolic link](bugs/wipe-of-a-linked-directory.md)
- [A full disk stopped the node after its filesystem got another wrapper](bugs/wrapped-filesystem-stops-a-full-node.md)
