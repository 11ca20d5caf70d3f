# What a filter key can reach

## Problem

Filters on `status_message`, `severity_number`, an event's `exception.message` and an entry of a map answered 0 records without an error, as did `status=failed`. Keys were a short list of fields, written apart from the code that displays a record.

## Options

| Option | Result |
|---|---|
| An accessor for each member | About 50 accessors that can drift from the display again. Not built, except for `severity_number`. |
| Explicit paths only, such as `events.attributes.exception.message` | Costs other queries nothing, but the key that people type would still answer 0. Kept as the unambiguous form. |
| New members win over attributes, as fields do | Hides common attributes such as `type`, `count` and `unit`. Not built. |
| A fallback after the record and resource attributes, which reads members from the JSON of the answer | Chosen. |

A page decodes the additional columns only if one of its resources lacks the key, so keys of resources keep their pruning and their counts by dictionary ID. `service.name` has no fallback, which keeps the count index usable.

## Cost

`BenchmarkQuery`, one segment of 400,000 spans, `-cpu 2`, three alternating runs on a busy machine, in milliseconds:

| Query | Before | After |
|---|---|---|
| `service_errors` | 0.44 to 0.59 | 0.51 to 0.68 |
| `count_service` | 0.19 to 0.22 | 0.18 to 0.25 |
| `count_by_service` | 3.6 to 4.7 | 3.9 to 5.1 |
| `count_attribute` | 24 to 31 | 48 to 63 |
| `count_absent_key` | 3.6 to 5.4 | 52 to 75 |
| `count_flat_member` | 4.5 to 5.4, and always 0 | 264 to 342 |

The Bloom filter of a page has only the keys of record attributes, so it can no longer rule a page out. A segment version whose filter also has the keys of events, links, scopes and bodies would recover `count_attribute` and `count_absent_key`.

## The context of a log line

Grafana lists the labels with start and end at the millisecond of the line, and filters by each listed label that the line has. The half-open range was empty, so the selector was `{}`. Widening the range is not enough: the listing also had structured metadata, which narrows the context to one level or one order. And a record attribute overwrote a stream label of the same name. So the listing of an instant has stream labels only, and the resource wins.
