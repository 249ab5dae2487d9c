# reordered-inputs-are-swapped

Status: fixed
Rank: 2

A new order of `from` swapped a service's inputs, and its wrong answers stayed.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes. Items were served that their classifier would have hidden.

## The cause

The shard packed the inputs by their places under its configuration, and the deriver named the places under its own.

## The fix

The packed inputs name themselves (`DerivationInputs`), and the deriver goes by those names.

## The test

`InputTest`, which fails if the names are ignored.

## The cost

A few bytes for each debt. Release 0.5.0 neither sends nor reads the names, so `from` must keep its order until every node runs 0.6.0.
