# console-drops-repeated-filter-key

Status: fixed
Rank: 2

In the console, a filter that named a field twice lost its first condition.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code.

## The cause

The console parsed the filter and wrote it again.

## The fix

It sends the text as it was typed, so the API refuses it.

## The test

`ConsoleTest.filterThatNamesAFieldTwiceIsRefusedWithAdvice`, in a browser.

## The cost

None.
