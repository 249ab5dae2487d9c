# The image that you built from deploy/Containerfile, with its tag.
image: ""
imagePullSecrets: []

# The Secret that holds the files of the folder "node", which `freshet credentials` makes.
credentials: freshet-node

# Values of the machines' label topology.kubernetes.io/zone: none, or at least three.
# The first three zones hold the seeds, so keep them first.
zones: []

# How many nodes there are in all. With zones it is a multiple of their number.
nodes: 3

# The heap is a share of the memory limit. A limit on CPU would pause the node's loop, so there is none.
cores: 2
memory: 8Gi

storage:
  size: 32Gi
  # Empty means the default class. It must honour fsync.
  className: ""

# Further flags of `freshet node`, such as --shards=8, and further options of its JVM.
flags: []
javaOptions: ""

# Secrets with the passwords that the configuration names as ${env:NAME}.
secrets: []

# Keeps a node's note of its last fsync in its machine's memory, by a hostPath volume. A new pod on
# the same machine then waits for no absent peer. With false, only a restarted container has that.
noteOnHost: true

clusterDomain: cluster.local
nodeSelector: {}
tolerations: []
