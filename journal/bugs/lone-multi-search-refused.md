# lone-multi-search-refused

Status: open
Rank: 3

An idle node fails a lone `/v1/searches` every time.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

Its 16 searches each sorted 10,000 hits by 1,500 bytes of keywords, with a heap of 512 MB.

## The cause

All start at once, and together pass the share for rankings. One refusal fails the request. This comes from reading the code.

## What remains

No fix was tried. The next step is to ask a refused search again once its siblings have ended, under a lease on the cut's views.
