# Nested `label_replace` calls killed a node

**Found by** the independent check of edge cases.

**Symptom.** A query of 378 bytes repeated a label of 200 series to 10 MB each, and took the node past 1 GiB.

**Cause.** The PromQL engine counts samples, not label bytes. `label_join`, group modifiers and `count_values` copy labels in the same way, and the regular expression of `label_replace` cannot be interrupted.

**Fix.** After the selectors are loaded and before the engine reads them, `checkLabelCost` computes an upper bound of each label of each node of the expression. It refuses with 422 above 128 MiB held at once, or above 10^9 for matched bytes times instructions. The bound is kept for each label name, as a sum and a maximum, so a chain of calls grows only where one call reads what another wrote.

**Rejected.** A limit on nesting or on `$` references: the rewrite for delta metrics itself nests two calls, and dashboards chain many. A guard function around the argument: the engine calls `label_replace` directly, and a function call would copy the whole matrix step by step. A first version ran the check at the first read of a series. By then the engine has replaced each evaluated subquery in the tree, which hid its labels.

**Test.** `TestExpansionOfRequestsIsBounded/Labels`.

**Cost.** One pass over the selected labels. The bound assumes that each `$` copies the whole source, so it can refuse a query whose real labels are smaller.
