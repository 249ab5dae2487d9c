# Where the time goes at the full size

## The question

Freshet has never held the 900 million items that it is for. Before choosing what to speed up, we want to know three things that no smaller fleet can say:

- Does the design of 0.6.0 work at all with 128 shards on 384 machines, where a hub has the most nodes to ask?
- Which machines do the first load, the slow searches and the slow changes wait for, and why?
- How far is each from what the hardware allows?

So one short run samples every machine, with the scripts in `testbed/fleet`. Six machines rehearse them first. The run has no faults, and changes nothing in the product.
