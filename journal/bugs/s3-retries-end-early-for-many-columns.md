# s3-retries-end-early-for-many-columns

Status: fixed
Rank: 3

An import of a wide Parquet file gave up on S3 within a second.

## Who found it, and how it showed

A tester, a model that wrote none of the code, found it in 0.5.0. Forty columns were fetched side by side while the server answered 500.

## The cause

The SDK's circuit breaker gives all requests one budget of retries.

## The fix

The breaker is off.

## The test

`UnrulyServerTest`.

## The cost

A failing server gets up to twelve tries of each request.
