# Creates the coordinators' volumes and their Raft group. Apply it once, before coordinator.yaml, and never again:
# a coordinator that has lost its disk starts empty and rejoins by itself.
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: data-duet-coordinator-0
spec:
  accessModes: [ReadWriteOnce]
  resources:
    requests: {storage: 10Gi}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: duet-initialize-0
spec:
  backoffLimit: 0
  template:
    spec:
      restartPolicy: Never
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, fsGroup: 10001}
      containers:
        - name: initialize
          image: duet
          args: [coordinator, --initialize, "--address=duet-coordinator-0.duet-coordinator.$(NODE_DOMAIN):7400"]
          envFrom: [configMapRef: {name: duet-network}]
          volumeMounts: [{name: config, mountPath: /etc/duet}, {name: data, mountPath: /var/lib/duet}]
      volumes:
        - name: config
          projected:
            defaultMode: 288 # 0440
            sources:
              - configMap: {name: duet}
              - secret: {name: duet-coordinator, items: [{key: root.key, path: keys/root.key}]}
        - {name: data, persistentVolumeClaim: {claimName: data-duet-coordinator-0}}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: data-duet-coordinator-1
spec:
  accessModes: [ReadWriteOnce]
  resources:
    requests: {storage: 10Gi}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: duet-initialize-1
spec:
  backoffLimit: 0
  template:
    spec:
      restartPolicy: Never
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, fsGroup: 10001}
      containers:
        - name: initialize
          image: duet
          args: [coordinator, --initialize, "--address=duet-coordinator-1.duet-coordinator.$(NODE_DOMAIN):7400"]
          envFrom: [configMapRef: {name: duet-network}]
          volumeMounts: [{name: config, mountPath: /etc/duet}, {name: data, mountPath: /var/lib/duet}]
      volumes:
        - name: config
          projected:
            defaultMode: 288 # 0440
            sources:
              - configMap: {name: duet}
              - secret: {name: duet-coordinator, items: [{key: root.key, path: keys/root.key}]}
        - {name: data, persistentVolumeClaim: {claimName: data-duet-coordinator-1}}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: data-duet-coordinator-2
spec:
  accessModes: [ReadWriteOnce]
  resources:
    requests: {storage: 10Gi}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: duet-initialize-2
spec:
  backoffLimit: 0
  template:
    spec:
      restartPolicy: Never
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, fsGroup: 10001}
      containers:
        - name: initialize
          image: duet
          args: [coordinator, --initialize, "--address=duet-coordinator-2.duet-coordinator.$(NODE_DOMAIN):7400"]
          envFrom: [configMapRef: {name: duet-network}]
          volumeMounts: [{name: config, mountPath: /etc/duet}, {name: data, mountPath: /var/lib/duet}]
      volumes:
        - name: config
          projected:
            defaultMode: 288 # 0440
            sources:
              - configMap: {name: duet}
              - secret: {name: duet-coordinator, items: [{key: root.key, path: keys/root.key}]}
        - {name: data, persistentVolumeClaim: {claimName: data-duet-coordinator-2}}
