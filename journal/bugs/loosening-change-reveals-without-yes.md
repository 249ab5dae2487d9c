# loosening-change-reveals-without-yes

Status: fixed
Rank: 2

A loosening change of configuration revealed, with no yes, an item that was hidden during its build.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

`config apply` exited 0, and the blocked item was served from the switch.

## The cause

Hidden items were counted once, before the build.

## The fix

A loosening change without a yes carries `mustNotReveal` in its transition. The assembler then never gives the new index a record that the
old one hides, so the index cannot become ready, and the build is given up with the reason.

## The test

`IndexLinksTest`.

## The cost

The stored configuration has one more value for a mark. Such a build can be given up late, and must then be applied again with a yes.
