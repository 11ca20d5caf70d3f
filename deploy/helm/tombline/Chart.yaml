apiVersion: v2
name: tombline
description: A telemetry store for OTLP that erases a person on request
type: application
version: 0.4.0
kubeVersion: ">=1.27.0-0"
