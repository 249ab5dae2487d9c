{{- define "freshet.labels" -}}
app.kubernetes.io/name: freshet
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{/* What follows a pod's name in its node's name. */}}
{{- define "freshet.domain" -}}
{{ .Release.Name }}-nodes.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{/* The first pod of each of the first three zones, or the first three pods. */}}
{{- define "freshet.seeds" -}}
{{- $seeds := list }}
{{- range $i := until 3 }}
  {{- $pod := printf "%s-%d" $.Release.Name $i }}
  {{- if $.Values.zones }}{{ $pod = printf "%s-%s-0" $.Release.Name (index $.Values.zones $i) }}{{ end }}
  {{- $seeds = append $seeds (printf "%s.%s:7500" $pod (include "freshet.domain" $)) }}
{{- end }}
{{- join "," $seeds }}
{{- end }}
