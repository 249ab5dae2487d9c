# false-statements-in-docs

Status: fixed
Rank: 3

Thirteen statements or examples of the manual were false, and twelve more contradicted others.

## Who found it

Independent testers, models that wrote none of the code, by following the manual on real processes and by listing its promises.

## How it showed

The README's three commands found nothing when pasted as a block, the examples failed with several URLs, a Markdown table's rule became an item, and a total outage paged nobody.

## The cause

No test read those statements.

## The fix

Where the behaviour was wrong, it was mended: the package's files belong to root, `FreshetClusterDown` pages, `init` hides an `sslpassword`, a Markdown rule is no row, and the examples take a list of URLs.
The other statements now say what the code does.

## The test

`TypedRowsTest.ruleOfAMarkdownTableIsNoItem`. The wording has no test.

## The cost

None.
