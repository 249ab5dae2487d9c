{{- $zones := .Values.zones | default (list "") }}
{{- if and .Values.zones (lt (len $zones) 3) }}
  {{- fail "give no zones, or at least three: with fewer, one zone holds a majority of the copies" }}
{{- end }}
{{- if mod .Values.nodes (len $zones) }}
  {{- fail "nodes must be a multiple of the number of zones" }}
{{- end }}
{{- range $zone := $zones }}
{{- $name := list $.Release.Name $zone | compact | join "-" }}
{{- $machines := deepCopy $.Values.nodeSelector }}
{{- if $zone }}{{ $_ := set $machines "topology.kubernetes.io/zone" $zone }}{{ end }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- include "freshet.labels" $ | nindent 4 }}
spec:
  serviceName: {{ $.Release.Name }}-nodes
  replicas: {{ div $.Values.nodes (len $zones) }}
  # No node is ready until its peers have started.
  podManagementPolicy: Parallel
  # Kubernetes would restart a pod of every zone at once, and would not wait for copies to catch up.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {{- include "freshet.labels" $ | nindent 6 }}
      app.kubernetes.io/component: {{ $name }}
  template:
    metadata:
      labels: {{- include "freshet.labels" $ | nindent 8 }}
        app.kubernetes.io/component: {{ $name }}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 60
      imagePullSecrets: {{ toJson $.Values.imagePullSecrets }}
      nodeSelector: {{ toJson $machines }}
      tolerations: {{ toJson $.Values.tolerations }}
      {{- if not $zone }}
      # Each node counts as a failure domain of its own.
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "freshet.labels" $ | nindent 18 }}
      {{- end }}
      securityContext:
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      {{- if $.Values.noteOnHost }}
      initContainers:
        # The folder is made for root alone. Mounting all of /dev/shm would show other programs' files.
        - name: open-note-folder
          image: {{ quote $.Values.image }}
          command: [chmod, "1777", /dev/shm]
          securityContext:
            runAsUser: 0
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: note, mountPath: /dev/shm}
      {{- end }}
      containers:
        - name: freshet
          image: {{ required "set image to the one that you built" $.Values.image | quote }}
          args:
            - node
            - --data=/var/lib/freshet/node
            - --credentials=/etc/freshet/node
            - --http=$(POD).{{ include "freshet.domain" $ }}:7400
            - --bind=0.0.0.0
            - --seeds={{ include "freshet.seeds" $ }}
            - --nodes={{ $.Values.nodes }}
            {{- if $zone }}
            - --zone={{ $zone }}
            {{- end }}
            {{- range $.Values.flags }}
            - {{ quote . }}
            {{- end }}
          env:
            - name: POD
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            # A new pod has a new address, and the JVM would remember the old one for 30 s.
            - name: FRESHET_JAVA_OPTS
              value: {{ printf "-XX:ActiveProcessorCount=%v -Dsun.net.inetaddr.ttl=1 -Dsun.net.inetaddr.negative.ttl=1 %s" $.Values.cores $.Values.javaOptions | trim | quote }}
          {{- with $.Values.secrets }}
          envFrom:
            {{- range . }}
            - secretRef: {name: {{ quote . }}}
            {{- end }}
          {{- end }}
          ports:
            - {name: https, containerPort: 7400}
            - {name: peers, containerPort: 7500}
          resources:
            requests: {cpu: {{ $.Values.cores }}, memory: {{ $.Values.memory }}}
            limits: {memory: {{ $.Values.memory }}}
          # An hour, since the first start of a new release may migrate the folder.
          startupProbe:
            httpGet: {scheme: HTTPS, port: 7400, path: /health/live}
            periodSeconds: 2
            failureThreshold: 1800
          livenessProbe:
            httpGet: {scheme: HTTPS, port: 7400, path: /health/live}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {scheme: HTTPS, port: 7400, path: /health/ready}
            periodSeconds: 2
            timeoutSeconds: 2
          securityContext:
            runAsNonRoot: true
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/freshet}
            - {name: credentials, mountPath: /etc/freshet/node, readOnly: true}
            - {name: note, mountPath: /dev/shm}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: credentials
          secret: {secretName: {{ quote $.Values.credentials }}, defaultMode: 288} # 0440
        - name: note
          {{- if $.Values.noteOnHost }}
          hostPath: {path: /dev/shm/freshet.{{ $.Release.Namespace }}, type: DirectoryOrCreate}
          {{- else }}
          emptyDir: {medium: Memory, sizeLimit: 1Mi}
          {{- end }}
        - name: tmp
          emptyDir: {}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $.Values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ $.Values.storage.size }}}
{{- end }}
