# empty-s3-page-hides-delta-log

Status: fixed
Rank: 2

An empty page of a listing hid a Delta table's log, so deleted rows were imported.

## Who found it, and how it showed

A tester, a model that wrote none of the code, found it in 0.5.0. It showed on a stand-in for S3.

## The cause

`S3Location.isFolder` read only the first page.

## The fix

It follows the token until a key comes or the listing ends.

## The test

`UnrulyServerTest`.

## The cost

None.
