# The web console

**Problem.** The console shows text that any sender controls to a user whose token can erase, and it handles the identifiers that the rest of the system takes care never to copy.

## Rendering

| Option | Outcome |
|---|---|
| A framework with a bundler | Not built: it needs a build step or a committed bundle. |
| Templates with escaping | Not built: one missed escape is a stored XSS with the scope `erase`. |
| DOM calls only, with Trusted Types and no policy | Chosen. Chromium then refuses every assignment of a string to `innerHTML`, so the rule does not depend on review. |

`JSON.parse` rounds integers above 2^53, so a numeric `user.id` on screen would be another person's. The console keeps the source digits of such numbers.

## Progress of each kind of consumer

The first plan was to count the `blockers` of a status in the browser. That list is cut at 100, and 1,000 nodes have 12,000 consumers, so the bars would have shown unconfirmed copies as confirmed. The controller now counts them, only for an answer with one status: in a batch of 10,000 the counts would repeat for each.

## Browser test

| Option | Outcome |
|---|---|
| A CDP library in its own module | Not built: a further module builds the binaries again. |
| chromedriver over HTTP | Chosen: about 200 lines and no Go dependency. The test took 33 to 38 s on 2 cores and on 22, of which about 9 s build the binaries that the package shares. Most of the rest waits for polls and failure detection. |

## What only use showed

- The test of the sign-in page passed, and a screenshot showed no error for a refused token: the search page sends two requests, and the second 401 replaced the message. The test now signs in on that page.
- `tombline export lsit` started an export, because a bare word is a filter for the existence of a key.
- The first runbook entry for a replaced directory said to drain either node. With three nodes, draining the old one is refused: the node that booted first counts as replaced. The entry now names the new one.
