# What every node shares. Names, ports and paths are appended.
cluster.name: peer
network.host: 127.0.0.1
indices.memory.index_buffer_size: 20%
cluster.routing.allocation.disk.threshold_enabled: false
cluster.routing.allocation.balance.prefer_primary: true
cluster.routing.allocation.rebalance.primary.enable: true
