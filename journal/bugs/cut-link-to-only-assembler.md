# cut-link-to-only-assembler

Status: fixed
Rank: 2

With one assembler node, a cut link between it and a shard's leader, or its only search replica, kept acknowledged changes from becoming searchable.

## Who found it

A model that read the fix of [cut-link-to-assembler](cut-link-to-assembler.md).

## How it showed

In the simulator, writes were not served within 5 s. On real processes, deleted items were still served after 30 s.

## The cause

The only way round a cut link was to turn to another assembler.

## The fix

An assembler's notices, answers, fetches and publications go through `Bypass`. After a failed call, or 600 ms of unanswered signals, it probes the link. If the probe fails, and one through a
third node comes back, that node carries the messages until a direct probe is answered again.

## The test

`LoneRolesTest`, which cuts each link in turn in the simulator's new scenario `lone-roles`.

## The cost

Four new kinds of message. A healthy link gets none of them. The first changes after a cut wait about 2.5 s.

## What was set aside

Handing the shard's leadership to a node that reaches the assembler. It does nothing for the link to a search replica, and a busy assembler would cause elections.
