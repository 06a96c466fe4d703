# The names of the pods. Nodes must reach each other before they are ready.
apiVersion: v1
kind: Service
metadata:
  name: wulan-nodes
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app: wulan }
  ports:
    - { name: https, port: 9200 }
    - { name: transport, port: 9700 }
---
# The address for clients, which has only the data nodes that are ready.
apiVersion: v1
kind: Service
metadata:
  name: wulan
spec:
  selector: { app: wulan, role: data }
  ports:
    - { name: https, port: 9200 }
---
# A new pod is ready only once its copies are in sync, so one eviction at a time keeps every shard available.
# A later recovery does not change readiness, but delays the stop of a pod that has the only serving copy.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: wulan
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: wulan }
