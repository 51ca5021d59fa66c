# Web page

## Problem

One view has to work live behind a token, and as a file that is mailed the next morning. Job names and error messages are user text.

## Choices

- **One document, rendered in the browser from the `JobReport` JSON.** The report embeds the JSON and the live page fetches it, so
  there is one renderer. The script and style are inlined and allowed by hash. Server-side rendering was not tried: it would need
  escaping at every field, where text nodes need none.
- **The token is typed into a form.** A query parameter reaches logs, a fragment reaches the browser's history, and a cookie would
  need protection against forged requests on an API that runs code.
- **Followers forward.** A redirect to the leader changes the origin, which loses the token and fails through a tunnel.
  Cross-origin requests fail silently until each coordinator's certificate is accepted. Neither was built. The cost: the page is
  stale while its own coordinator is down, and says so.
- **uPlot draws the timeline** (50 kB). The graph is laid out by longest path in 30 lines; the nightly pipeline's 62 stages fit in
  32 columns and 6 rows at 1,440 pixels.

## What the screenshots changed

Revocations on the workers' scale were invisible at 40 workers, so they have their own. The price line covered the worker line
until its scale was fixed to include 1. Stage names that begin with digits ran into the stage index.
