# filter-cuts-vector-recall

Status: fixed
Rank: 2

Vector recall fell to 39% under a filter that rejects the target's own cluster, and to 32% for a target unlike the stored vectors.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

Vectors were sums of a creator and a subject, and the search asked for other creators' items.

## The cause

A cluster was skipped by one leeway, learnt from stored vectors' nearest neighbours. Other neighbours fall further short of their centres.

## The fix

`Leeways` keeps, for each level of the cosine, the largest shortfall of any pair in the sample, so it does not matter which pairs a filter
leaves. A target that is not as near to any centre as stored vectors are gets the triangle inequality.

## The test

`VectorIndexTest.neighboursByWhatTheClustersDoNotCaptureAreFound`. The tester's script gives 1.00 for both triggers.

## The cost

In `bench-queries` at 500,000 items, on busy cores, a filtered vector search took 1.9 ms of CPU against 1.3 to 1.4, and its p99 rose from 4
to 5 ms to 6 to 12. An unfiltered one took about the same. The bound is still learnt from a sample, so it is no proof. The format of vector
files changed.

## What was tried

The triangle inequality for every search is sound on any data. It took 5.2 ms against 1.4 with a filter, and 3.6 against 0.5 without, so it
was not kept.
