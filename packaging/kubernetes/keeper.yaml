# One keeper. Copy this for each, with its name in place of keeper-a1. docs/installing.md has the steps.
apiVersion: v1
kind: Service
metadata:
  name: keeper-a1
spec:
  selector: {blindlog/node: keeper-a1}
  # A node must be reached in order to become ready, and to give stale reads in an outage.
  publishNotReadyAddresses: true
  ports:
    - {name: node, port: 2380}
    - {name: client, port: 2379}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: keeper-a1
spec:
  serviceName: keeper-a1
  # Never more: two pods would share one identity.
  replicas: 1
  selector:
    matchLabels: {blindlog/node: keeper-a1}
  template:
    metadata:
      labels: {app.kubernetes.io/name: blindlog, blindlog/node: keeper-a1}
    spec:
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 15
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      # The plan counts on each node having a machine of its own.
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: blindlog}
      containers:
        - name: blindlog
          image: blindlog:0.4.0
          args:
            - serve
            - --config=/etc/blindlog/cluster.toml
            - --node=keeper-a1
            - --data-dir=/var/lib/blindlog
            - --disk-key-file=/etc/disk-key/disk.key
            - --log-format=json
          ports:
            - {name: node, containerPort: 2380}
            - {name: client, containerPort: 2379}
            - {name: monitor, containerPort: 2381}
          # The monitor port opens once the node has opened its disk, which can take minutes.
          startupProbe: {httpGet: {path: /livez, port: monitor}, periodSeconds: 5, failureThreshold: 720}
          livenessProbe: {httpGet: {path: /livez, port: monitor}, timeoutSeconds: 5, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /readyz, port: monitor}, timeoutSeconds: 5}
          # `blindlog plan` gives the sizes for your load.
          resources:
            requests: {cpu: "4", memory: 6Gi}
            limits: {memory: 6Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /etc/blindlog, readOnly: true}
            - {name: disk-key, mountPath: /etc/disk-key, readOnly: true}
            - {name: data, mountPath: /var/lib/blindlog}
      volumes:
        - name: config
          secret:
            secretName: keeper-a1
            defaultMode: 0440
            items:
              - {key: cluster.toml, path: cluster.toml}
              - {key: ca.pem, path: pki/ca.pem}
              - {key: keeper-a1.pem, path: pki/keeper-a1.pem}
              - {key: keeper-a1-key.pem, path: pki/keeper-a1-key.pem}
              - {key: signing.key, path: pki/signing.key}
              - {key: salvage.key, path: pki/salvage.key}
              # Also list shard.key and each site key, if the bundle has them.
        - {name: disk-key, secret: {secretName: keeper-a1-disk-key, defaultMode: 0440}}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOncePod]
        resources:
          requests: {storage: 500Gi}
