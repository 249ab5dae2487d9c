apiVersion: v2
name: freshet
description: A search cluster that keeps one index current with many sources
type: application
version: 0.7.0
appVersion: 0.7.0
kubeVersion: ">=1.27.0-0"
