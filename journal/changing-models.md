# Changing a derived group's model

## The problem

In 0.4.0 a higher `model` made every item owe the group as fast as staging could be scanned. With a service that takes a
second a batch, 4,763 of 50,000 items had a vector 20 s later. With one that did not know the model, none had, and the change
could not be undone. A group with `hide_when` would have hidden the catalogue.

## Options (only the last was built)

| Option | Why not |
|---|---|
| Pace the pass by the debts, or keep the old value while the new one is owed | Two models' vectors share a field for hours, and a query's vector fits only some of them |
| Two values in one cell | A new format for cells and records, for one rare operation |
| An ordinary second index, which waits until all is derived | It holds twice the index, and blocks splits and every other change, for as long as the service needs. At 900 million items that may be days |
| **A stored-only group for the next model, and a build at the switch** | Chosen |

A group's id belongs to one model. `embedding@next` is an ordinary derived group, so debts, retries, splits and status needed
no change. The configuration keeps a second text, with the group as it is served. In the same case all 50,000 items now keep their vector.

## What the rules had to cover

- Readers go from one cell to the other under one name. After a rollback the model's number is lower, and with another `from`
  only the old cell may follow an edit. So `Models` keeps the later cell's version above the earlier one's: `[2,2]` is followed by `[2,2,1]`.
- The old index serves for about a second after the switch. Its cell still becomes owed then, or an edited title would pass on an old verdict.
- One input that neither model takes must not block the switch for ever, so an item that the old model owes too is not counted.
- Each change would have left a vector an item in staging. A pass clears the derived groups that the last change ended.
- Programs that raise a tokenizer's model expect the new values without a further command. So only vectors, and looser rules, wait for an operator.

## Left open

- A rollback after the switch derives everything again. Keeping the old model current would make it quick, at two calls for each edit.
- The switch ends with its build, so an application cannot change its query encoder at the very same moment.
- Another change of the configuration during the clearing pass ends the pass, and the rest of that space stays taken.
