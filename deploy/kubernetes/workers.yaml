# Untested on a cluster. Use one Deployment per pool, each with the nodeSelector of its spot nodes.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: workers-a
spec:
  replicas: 8
  selector:
    matchLabels: {app: spotline-worker, pool: a}
  template:
    metadata:
      labels: {app: spotline-worker, pool: a}
    spec:
      serviceAccountName: spotline
      securityContext: {runAsNonRoot: true, fsGroup: 10001}
      # SIGTERM starts a drain of up to --notice. GKE gives a pod 15 s of a spot node's 30 s.
      terminationGracePeriodSeconds: 20
      containers:
        - name: worker
          image: spotline
          args:
            - worker
            - --host=$(POD_IP)
            - --pool=a
            - --cores=8
            - --notice=15s
            - --disk-budget=400g
            - --coordinators=$(SPOTLINE_COORDINATORS)
            - --credentials=/etc/spotline/credentials
            - --data-directory=/var/lib/spotline/worker
          envFrom:
            - configMapRef: {name: spotline}
          env:
            - name: POD_IP
              valueFrom:
                fieldRef: {fieldPath: status.podIP}
            # The OOM killer ends the whole container. Its next start reports the suspect tasks.
            - {name: SPOTLINE_CRASH_RECORD, value: /run/spotline/crash-record}
          resources:
            requests: {cpu: "7", memory: 28Gi, ephemeral-storage: 500Gi}
            limits: {memory: 28Gi}
          volumeMounts:
            - {name: credentials, mountPath: /etc/spotline/credentials, readOnly: true}
            - {name: data, mountPath: /var/lib/spotline}
            - {name: run, mountPath: /run/spotline}
      volumes:
        - name: credentials
          secret: {secretName: spotline-credentials, defaultMode: 0440}
        - name: data
          emptyDir: {}
        - name: run
          emptyDir: {medium: Memory, sizeLimit: 16Mi}
