# A fixed word counted as another rider

**How it showed.** An independent tester (a model) found it on real processes. A record of the erased rider's trace stayed because it had `userId="me"`, or under the markers of the manual the route `/riders/oauth2/token` or the key `rider_e164`.

**Cause.** Another identity keeps its record. Route words were excluded only directly after `/users/`, and markers had none of the checks that follow a key.

**Fix.** Matcher 5 makes these uncounted mentions, like `admin`: they still match, and keep no record. That applies to the words of a route under a key that is no name or address, and to a numbered word that a marker finds after a slash or as the name of a field. I first meant to demote every numbered word of a prefix marker. By my estimate that takes 9% of random 8-character IDs in base 36, so it needs the position of a field.

`/riders/ada2` and `/riders/oauth2` have the same form, and a route word that the list lacks looks like a login. No rule can tell those apart. The first pair now resolves towards erasure, as `/users/ada2` does, and a `value_pattern` overrides it.

**Test.** `TestFixedWordKeepsNoRecord`, which also checks that nothing changes before the upgrade, and that no match is lost.

**Cost.** A rider whose ID is such a word loses a record that lies in the trace of another erased rider.
