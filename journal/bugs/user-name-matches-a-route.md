# A user name matched a route of all riders

**Found by** the independent check of filing and matching.

**Symptom.** Erasing the user name `me` removed every `GET /v1/users/me`, and dropped it for ever.

**Cause.** Any path element after `/users/` matched.

**Fix.** A usual word of routes does not match there. Nor does a word without a digit that the record's own `http.route` or `url.template` has at that position.

Refusing such names at filing was rejected. The rider could then be erased only with `literal`, which does the same harm, and existing tombstones would keep dropping.

The route is the first case in which one field takes a match from another. A backfill assumed the opposite: it examined a span name without the attributes, and all attributes of a page as one list. It now reads the attributes with every affected column, and tests each alone.

**Tests.** `TestRouteElementIsNoUser`, `TestBackfillAppliesARouteToItsOwnRow`.

**Cost.** A backfill calls the matcher once for each distinct attribute of a page, which was not measured. A line of an access log has no route, so there only the list of words applies.
