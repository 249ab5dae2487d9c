# Refreshing the console, and naming the nodes that are down

## Refreshes

Each refresh replaced every element. That lost focus and scrolling, and 4 of 30 clicks on the map, since a click needs the same
element under the press and the release.

Pages still build fresh elements, and `patch` in `dom.js` now copies the differences into those on show. Cards, rows and map cells
have keys, so a button never passes to another job or letter. `ConsoleTest` holds the mouse button down across a refresh.

Two options were not built. Pausing refreshes while the pointer or the focus is in the page would show old figures as current. A
library would be the console's only dependency, in place of about 30 lines.

## Pages of hits

Search pages by `offset`, not by `after`, so that a page's address also leads to the previous page. The cost is that explanations end
after 100 hits and pages after 10,000, and that a hit may move between pages while scores change.

## Two of three nodes down

Only a control leader marks a node as down, so without a majority the map still showed all three as alive. The status quoted the last
failed call, which could name the one node that was up. Without a leader, a status now calls each controller (`RollCall`).
The existing call for sizes was not reused, since it walks the data folder and a slow disk would pass for a dead node.
Nodes outside the control group are not called, and stay "unknown".
