# pooled-lookups-swap-answers

Status: fixed
Rank: 1

Behind PgBouncer in transaction mode one SQL lookup got another's rows, so blocked items were served.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

102 of 400 blocked items were served, with another table's `state` as their verdict. Release 0.3.0 has it too.

## The cause

At a statement's fifth use the driver prepares it on the server, and every connection calls its first `S_1`. The pooler then handed out a session in which `S_1` was the other lookup's query.

## The fix

`Database.connectShared` sets `prepareThreshold=0`, whatever the URL says. That covers the queries of the catalog too. The connector's own sessions are not pooled.

## The test

`SqlLookupTest.everyQueryHasItsSettingsAndLeavesNoNamedStatement`.

## The cost

The server parses and plans each batch's query anew.
