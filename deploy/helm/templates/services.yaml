# For clients: only nodes that are ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "freshet.labels" . | nindent 4 }}
spec:
  selector: {{- include "freshet.labels" . | nindent 4 }}
  ports:
    - {name: https, port: 7400}
---
# The nodes' own names. They must find each other before any of them is ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
  labels: {{- include "freshet.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "freshet.labels" . | nindent 4 }}
  ports:
    - {name: https, port: 7400}
    - {name: peers, port: 7500}
