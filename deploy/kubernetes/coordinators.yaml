# Untested on a cluster. Bind the service account to a role that can use the store.
apiVersion: v1
kind: ServiceAccount
metadata:
  name: spotline
---
apiVersion: v1
kind: Service
metadata:
  name: coordinators
spec:
  clusterIP: None
  # The members need each other's names before any of them is ready.
  publishNotReadyAddresses: true
  selector: {app: spotline-coordinator}
  ports:
    - {name: api, port: 7000}
    - {name: workers, port: 7001}
    - {name: raft, port: 7002}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: coordinators
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: spotline-coordinator}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: coordinator
spec:
  serviceName: coordinators
  replicas: 3
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: spotline-coordinator}
  template:
    metadata:
      labels: {app: spotline-coordinator}
    spec:
      # Add a nodeSelector for nodes that are not revoked.
      serviceAccountName: spotline
      securityContext: {runAsNonRoot: true, fsGroup: 10001}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: spotline-coordinator}
      containers:
        - name: coordinator
          image: spotline
          args:
            - coordinator
            - --address=$(POD_NAME).coordinators:7000
            - --coordinators=$(SPOTLINE_COORDINATORS)
            - --store=$(SPOTLINE_STORE)
            - --credentials=/etc/spotline/credentials
            - --data-directory=/var/lib/spotline/coordinator
          envFrom:
            - configMapRef: {name: spotline}
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
          # Ready means voting and in touch with the leader, so that a rollout or an eviction keeps
          # the quorum. It must not be a liveness probe: a member without a quorum is not ready.
          readinessProbe:
            httpGet: {scheme: HTTPS, port: 7000, path: /health}
            periodSeconds: 2
            failureThreshold: 1
          resources:
            requests: {cpu: "4", memory: 16Gi}
            limits: {memory: 16Gi}
          volumeMounts:
            - {name: credentials, mountPath: /etc/spotline/credentials, readOnly: true}
            - {name: data, mountPath: /var/lib/spotline}
      volumes:
        - name: credentials
          secret: {secretName: spotline-credentials, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 20Gi}
