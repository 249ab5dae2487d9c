# costly-flood-refuses-cheap-searches

Status: fixed
Rank: 3

One client's flood of costly searches got other clients' cheap ones refused, or delayed by seconds.

## Who found it

A tester, a model that wrote none of the code.

## The cause

All searches shared one limit at the gateway and one line on the node, and a kind of search knew neither its API key nor the length of its text.

## The fix

Costly kinds have a limit and a line of their own, and keys share by their cost. [The journal entry](../sharing-searches.md) has the figures.

## The test

`SearchAdmissionTest.oneKeysFloodOfCostlySearchesNeverMakesAnotherKeyWait`, `CallQueueTest`, and the fault `key-flood`.

## The cost

A node may run half as many query threads again as it has cores.
