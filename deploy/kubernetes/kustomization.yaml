# Untested on a cluster: checked only with "kubectl kustomize". See docs/operations/installing.md.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: spotline
resources:
  - coordinators.yaml
  - workers.yaml
images:
  - name: spotline
    newName: registry.example.com/spotline
    newTag: 0.6.0
configMapGenerator:
  - name: spotline
    literals:
      - SPOTLINE_COORDINATORS=coordinator-0.coordinators:7000,coordinator-1.coordinators:7000,coordinator-2.coordinators:7000
      - SPOTLINE_STORE=s3://bucket/spotline
      - AWS_REGION=us-east-1
