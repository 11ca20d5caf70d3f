# Jaeger, Prometheus and Loki on the masked engine

## Problem

Existing dashboards must work, and their autocompletion must not show an erased rider. Those three systems answer listings from an index or a cache. Here either would be one more copy for an erasure to cover, so every request scans through `query.Engine` under one `reader.Response`. The cost is that a listing is linear in its time range; one without a start time is cut to 24 hours.

## Decisions

**Conditions run on the replicas.** Three small additions to the engine made that possible: resource-only keys (which the store can prune by even when the key is a label with unknown spelling), derived keys (the resource bytes, the log level), and distinct scans. For Jaeger and Loki the engine's answer is final. For Prometheus the pushed filters select a superset and the matchers run again on the translated series. A series name cannot be translated back, so it becomes a regular expression on the OTLP name; a property test checks it against the real translator.

**All resource attributes become labels.** Prometheus's default keeps only `job` and `instance`. The workload's resources have no `service.instance.id`, so the instances of a service would fall into one series, and `service_name` would select nothing.

**Own conversion of data points.** Prometheus's converter package imports its `config` package and works on pdata. We use only its name translator, read the stored bytes directly, and compare with the real server instead. Debian's 2.42 has no OTLP receiver and conda-forge's is older still, so 3.16 was built from its Go module for the full comparison.

**Delta temporality.** A running sum from the start of the loaded range was rejected without being built: `rate` extrapolates toward zero from the first value, so the answer at one time would depend on where the query starts. Instead `increase` becomes `sum_over_time`, which is exact, and other uses are refused. The rewrite happens only after a delta series was seen, so cumulative queries reach the engine unchanged. `SelectHints.Func` is not trusted for this, because it names the enclosing function of a subquery too.

## What went wrong

- **One query killed a node.** `sum_over_time(vector(1)[1y:1ms])` was written as a test of the engine's `MaxSamples`. The engine allocates a slot for every step before it counts a sample: it asked for 252 GB and the runtime aborted. Steps, and series × steps, are now checked before evaluation (`cost.go`).
- **Four requests at once were too many.** Six concurrent queries over 96,000 series took the coordinator to 824 MB resident with four admitted at once, and to 435 MB with two. The last of the six finished after 10.7 s and 13.1 s.
- **Parse errors quote the query**, and the engine's matching errors quote label sets. Messages are cut at the first quote, brace or bracket.

## Timings

Three nodes on 22 vCPUs shared with other jobs (load average 31 to 48), 200,000 and 20 million records, a 15-minute range. Each figure is the median of three requests, with the mean CPU time of all nodes. The versions ran one after another, not alternately, and other commits landed between them, so only large differences mean anything. The full table is in `docs/reference/compatible-apis.md`.

The worst gaps were all in the Prometheus API. The slowest successful Jaeger and Loki requests on the large store took 373 ms (services) and 222 ms (histogram of all services).

| Request | Small, first version | Large, first version | After 1 to 3 | After 4 |
|---|--:|--:|--:|--:|
| Label names | 196 ms | 7,006 ms, 16.7 CPU-s | 488 ms, 3.0 | 521 ms, 3.4 |
| Values of `job` | 133 ms | 8,798 ms, 16.5 | 446 ms, 2.9 | 504 ms, 3.6 |
| Metric names | 57 ms | 744 ms, 3.1 | 72 ms, 1.0 | 89 ms, 1.2 |
| `sum(rate())`, 96,000 delta series | 134 ms | 9,965 ms, 16.5 | 7,804 ms, 12.7 | 3,640 ms, 7.6 |

1. Label listings enumerated every series on the coordinator, in one goroutine. Series are a product of resources and attribute lists, so the two are now listed apart; the full enumeration remains for selectors with label matchers, and for a label that both have. This is the gain of the first two rows.
2. Metric names read every resource only to learn that `target_info` exists. That scan now stops at the first. This is the third row.
3. The memo from row bytes to series held its keys and was cleared at 8 MB, about a third of these series. It holds 128-bit hashes now. We expected this to be most of the fourth row; it was a fifth.
4. The profile then showed 3.9 of 7.2 s in the engine's binary operators, which were our own rewrite: `rate(cumulative) or sum_over_time(delta) / range`, for each series and step. The `or` is now used only when both temporalities occur, and a `sum` divides after it has aggregated.

## Left as it is

- A query over all series still sends every point to one node and translates it in one goroutine.
- Jaeger's service list counts every span of 24 hours (6 CPU-s on the large store). At the size of a real fleet it would exceed the timeout. The segments' resource dictionaries could answer it, but they would have to be masked for erasures that are not scrubbed yet.
- The service graph joins spans on the coordinator and refuses more than 500,000, so it fails on the large store.
