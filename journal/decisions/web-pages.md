# The web pages

## Problem

A stalled tunnel left old channels under a green "solved". Long names clipped channel 12 to 1. Every epoch replaced the DOM, which took
the focus and the error messages away.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| When is a page stale? | A 5 s request timeout, and a state older than 7 s | A timeout alone, which misses a slow download and a suspended computer |
| What does it show then? | No verdict and no assigned channels | Dimmed channels, which can still be copied |
| How is the focus kept? | About 30 lines that update nodes by key | A framework, which needs a build step or vendored code |
| How do tables fit a phone? | One block for each row | Horizontal scrolling, which is what clipped the numbers |
| Who parses a typed channel list? | The agent | A second parser in JavaScript |

A request's key includes its terms, and a button's identity includes its label. Otherwise a neighbour's edit, or a new row, could put
another action under a focused button.

## Measurements

Headless Chromium on a busy 32-core virtual machine, with an in-memory agent of 3,000 neighbours and 5,000 constraints: the page loads in
0.23 to 0.26 s (three runs). A render takes 28 to 34 ms, or 163 to 210 ms with all neighbours expanded. A stall shows after 5.9 to 6.1 s.
With real agents, a stopped coordinator is named after 3.0 s (one run).

## What the screenshots showed

The tests passed while one long name squeezed the other columns to a few characters, and while the graph shortened a frequency range in
the middle, to "409.…Hz". Columns now have a maximum width, and the graph shows a requirement whole or not at all.
