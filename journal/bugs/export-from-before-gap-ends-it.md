# export-from-before-gap-ends-it

Status: fixed
Rank: 1

A complete import ended a gap that had opened after its export, so a lost takedown's item was served under a healthy status. No release had this bug.

## Who found it, and how it showed

A model that had not written the sweep, by following the docs' recipe as a nightly job would: fence, export, import. Kafka dropped an unread takedown between the last two steps.

## The cause

The import ended every gap that was open when the command began. Its fence marked the start of the export, but a fence holds only sequences.

## The fix

`freshet fence` adds the time to its fence, and an import ends only the gaps from before that. A fence without a date ends none.

Storing a fence in each gap would need no clock. But opening a gap writes nothing to a shard, so in a quiet cluster the fences before and after it are equal.
The `fence` of `GET /v1/fence` keeps its form, since programs may have parsed it.

## The test

`StaleRepliesTest.completeImportBringsTheLostTakedownsAndOpensTheCluster`

## The cost

Two nodes' clocks are compared, as before. An import without a fence is still believed to be new.
