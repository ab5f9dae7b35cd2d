apiVersion: v2
name: twin-kubernetes
description: The admission webhook of twin's gate, and the importer that keeps its recording current
type: application
version: 0.0.0
kubeVersion: ">=1.30.0-0"
