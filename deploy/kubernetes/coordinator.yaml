apiVersion: v1
kind: Service
metadata:
  name: duet-coordinator
spec:
  clusterIP: None
  # Nodes must find each other before any of them is ready.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: duet-coordinator}
  ports:
    - {name: rpc, port: 7400}
    - {name: monitor, port: 7490}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: duet-coordinator
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: duet-coordinator}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: duet-coordinator
spec:
  serviceName: duet-coordinator
  replicas: 3
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app.kubernetes.io/name: duet-coordinator}
  template:
    metadata:
      labels: {app.kubernetes.io/name: duet-coordinator}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: duet-coordinator}
      containers:
        - name: coordinator
          image: duet
          args: [coordinator]
          envFrom:
            - configMapRef: {name: duet-network}
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: DUET_ADDRESS
              value: $(POD_NAME).duet-coordinator.$(NODE_DOMAIN):7400
          ports:
            - {name: rpc, containerPort: 7400}
            - {name: monitor, containerPort: 7490}
          livenessProbe:
            httpGet: {path: /healthz, port: monitor}
            timeoutSeconds: 5
          readinessProbe:
            httpGet: {path: /readyz, port: monitor}
            periodSeconds: 2
          resources:
            requests: {cpu: "2", memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /etc/duet, readOnly: true}
            - {name: data, mountPath: /var/lib/duet}
      volumes:
        - name: config
          projected:
            defaultMode: 288 # 0440
            sources:
              - configMap: {name: duet}
              - secret:
                  name: duet-coordinator
                  items:
                    - {key: coordinator.pem, path: keys/coordinator.pem}
                    - {key: root.key, path: keys/root.key}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 10Gi}
