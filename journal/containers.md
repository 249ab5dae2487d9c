# Containers

**The problem.** A node shows that its disk is current by a note in `/dev/shm`. A new pod has a new `/dev/shm`, so it counted as a
reboot, and waited for an absent peer where a restarted process would not.

| Where the note could be | Result |
|---|---|
| On the data volume | Useless: a restored volume brings its own old note. |
| An `emptyDir` in memory | It outlasts a container, but not a pod. Kept as `noteOnHost=false`, since it passes the `restricted` standard. |
| All of the machine's `/dev/shm` | It works with no root, but shows other programs' shared memory to the node. |
| One folder of the machine's `/dev/shm` | Chosen. The kubelet makes it for root alone, so an init container opens it. |

**One StatefulSet for each zone,** because a pod cannot read its machine's zone on the Kubernetes versions in common use, and a node's zone
must not change. That rules out `RollingUpdate`: three sets would each restart a pod at the same moment, and those may be one shard's
three copies. Readiness also says only that a gateway can serve, not that its copies have caught up. So pods are replaced on deletion.

**What was run.** There was no container engine. `HelmChartTest` runs the rendered arguments as processes. The chart was also installed once
into kube-apiserver and kube-controller-manager 1.34.3, with no kubelet: they made the nine pods and claims of two releases, one in a namespace
that enforces `restricted`.
