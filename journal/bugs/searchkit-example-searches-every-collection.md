# searchkit-example-searches-every-collection

Status: fixed
Rank: 2

The Searchkit example searched every collection that its key reached.

**Symptom.** A script that timed takedowns through the example never saw its item leave. The item was from another collection.

**Cause.** Searchkit takes the end of an index's name for the key of a sort order, and cuts it off. The example had an order called `default`, as Searchkit's own examples do, and the collection is called `default` too. So the request named no index, which stands for all that the key reaches.

**Fix.** The example has no such order, and hits go by their score without it. `OutsideClientsTest` now gives the page's key a second collection, and failed before the fix.
