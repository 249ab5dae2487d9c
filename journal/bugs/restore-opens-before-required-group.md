# restore-opens-before-required-group

Status: fixed
Rank: 2

`restore` opened the cluster before a `required` derived group was made again, so it exited with 0 and the cluster answered without its items.

## Who found it, and how it showed

A tester, a model, noted as a lead that `restore` does not wait for a `required` group. On real processes, with a service that took 6 s, none of 60 items was served when the command returned.

## The cause

The command waited only for groups with a `hide_when`. A backup has no derived or linked values, and a `required` group hides its item until it has one.

## The fix

It also waits for the derived and linked groups that are `required`. Debts that keep at most half of the items hidden, and stand for 15 s, do not keep the cluster closed, also with `serve_stale`.

The lead named the lookups of a `required` group or of the owner. By reading, those need no wait: their values are in the backup, and a newer one that is owed hides nothing.

## The test

`RestoreTest.restoreWaitsUntilARequiredGroupIsDerivedAgainButNotForAnInputThatFails`

## The cost

Such a restore takes as long as the group does. If over half of the items stay owed it, the command names the group, and only `--open-early` opens the cluster.
