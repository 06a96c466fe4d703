apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [services.yaml, masters.yaml, data-nodes.yaml]
images:
  - { name: wulan-search, newName: registry.example.com/wulan-search, newTag: 0.5.0 }
