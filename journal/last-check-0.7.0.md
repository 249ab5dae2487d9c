# The last check of 0.7.0

A model that wrote none of the code is making this check. So far no run has shown a lost write or a wrong answer.
