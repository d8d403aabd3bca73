apiVersion: v1
kind: Service
metadata:
  name: duet-worker
spec:
  clusterIP: None
  # Nodes must find each other before any of them is ready.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: duet-worker}
  ports:
    - {name: rpc, port: 7400}
    - {name: monitor, port: 7490}
---
# Phones verify the workers' own certificates, so the load balancer must pass TCP through.
apiVersion: v1
kind: Service
metadata:
  name: duet
spec:
  type: LoadBalancer
  selector: {app.kubernetes.io/name: duet-worker}
  ports:
    - {name: https, port: 443, targetPort: https}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: duet-worker
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: duet-worker}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: duet-worker
spec:
  serviceName: duet-worker
  replicas: 4
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app.kubernetes.io/name: duet-worker}
  template:
    metadata:
      labels: {app.kubernetes.io/name: duet-worker}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: duet-worker}
      containers:
        - name: worker
          image: duet
          args: [worker, --threads=4]
          envFrom:
            - configMapRef: {name: duet-network}
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: DUET_ADDRESS
              value: $(POD_NAME).duet-worker.$(NODE_DOMAIN):7400
          ports:
            - {name: rpc, containerPort: 7400}
            - {name: https, containerPort: 7443}
            - {name: monitor, containerPort: 7490}
          livenessProbe:
            httpGet: {path: /healthz, port: monitor}
            timeoutSeconds: 5
          readinessProbe:
            httpGet: {path: /readyz, port: monitor}
            periodSeconds: 2
          resources:
            requests: {cpu: "4", memory: 6Gi}
            # Without a limit the worker plans with all of the node's memory.
            limits: {memory: 6Gi}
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
                  name: duet-worker
                  items:
                    - {key: worker.pem, path: keys/worker.pem}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
