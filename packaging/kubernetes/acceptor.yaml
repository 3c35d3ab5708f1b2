# One acceptor. Copy this for each, with its name in place of acceptor-3. docs/installing.md has the steps.
apiVersion: v1
kind: Service
metadata:
  name: acceptor-3
spec:
  selector: {blindlog/node: acceptor-3}
  # A node must be reached in order to become ready.
  publishNotReadyAddresses: true
  ports:
    - {name: node, port: 2380}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: acceptor-3
spec:
  serviceName: acceptor-3
  # Never more: two pods would share one identity.
  replicas: 1
  selector:
    matchLabels: {blindlog/node: acceptor-3}
  template:
    metadata:
      labels: {app.kubernetes.io/name: blindlog, blindlog/node: acceptor-3}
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
            - --node=acceptor-3
            - --data-dir=/var/lib/blindlog
            - --log-format=json
          ports:
            - {name: node, containerPort: 2380}
            - {name: monitor, containerPort: 2381}
          # The monitor port opens once the node has opened its disk, which can take minutes.
          startupProbe: {httpGet: {path: /livez, port: monitor}, periodSeconds: 5, failureThreshold: 720}
          livenessProbe: {httpGet: {path: /livez, port: monitor}, timeoutSeconds: 5, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /readyz, port: monitor}, timeoutSeconds: 5}
          # `blindlog plan` gives the sizes for your load.
          resources:
            requests: {cpu: "1", memory: 1Gi}
            limits: {memory: 1Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /etc/blindlog, readOnly: true}
            - {name: data, mountPath: /var/lib/blindlog}
      volumes:
        - name: config
          secret:
            secretName: acceptor-3
            defaultMode: 0440
            items:
              - {key: cluster.toml, path: cluster.toml}
              - {key: ca.pem, path: pki/ca.pem}
              - {key: acceptor-3.pem, path: pki/acceptor-3.pem}
              - {key: acceptor-3-key.pem, path: pki/acceptor-3-key.pem}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOncePod]
        resources:
          requests: {storage: 200Gi}
