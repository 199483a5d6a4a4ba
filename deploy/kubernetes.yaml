# Three nodes; see docs/deployment.md. Set the image, the lake and the sizes.
apiVersion: v1
kind: ServiceAccount
metadata:
  name: snaproll
automountServiceAccountToken: false
---
# For clients.
apiVersion: v1
kind: Service
metadata:
  name: snaproll
spec:
  selector: { app.kubernetes.io/name: snaproll }
  ports:
    - { name: http, port: 8400 }
    - { name: sql, port: 8402 }
---
# A node needs its peers to become ready, so their names must resolve before that.
apiVersion: v1
kind: Service
metadata:
  name: snaproll-nodes
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app.kubernetes.io/name: snaproll }
  ports:
    - { name: peer, port: 8401 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: snaproll
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app.kubernetes.io/name: snaproll }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: snaproll
spec:
  serviceName: snaproll-nodes
  replicas: 3
  podManagementPolicy: Parallel
  updateStrategy: { type: RollingUpdate }
  selector:
    matchLabels: { app.kubernetes.io/name: snaproll }
  template:
    metadata:
      labels: { app.kubernetes.io/name: snaproll }
    spec:
      serviceAccountName: snaproll
      enableServiceLinks: false
      # The pause before SIGTERM, and a node's 10 s for its requests and 10 s for its threads.
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        # Otherwise each start makes the SQL engine's directory readable, which PostgreSQL refuses.
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app.kubernetes.io/name: snaproll }
      containers:
        - name: node
          image: registry.example.com/snaproll:VERSION
          args:
            - node
            - --lake=s3://example-bucket/lake
            - --node-id=$(POD_NAME)
            - --data-dir=/var/lib/snaproll/data
            - --host=0.0.0.0
            - --advertise-host=$(POD_NAME).snaproll-nodes
            - --port=8400
            - --secret-file=/etc/snaproll/secret
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: { fieldPath: metadata.name }
            - { name: AWS_REGION, value: us-east-1 }
            - { name: NODE_JAVA_OPTS, value: -Xms8g -Xmx8g -XX:+AlwaysPreTouch }
          ports:
            - { name: http, containerPort: 8400 }
            - { name: peer, containerPort: 8401 }
            - { name: sql, containerPort: 8402 }
          # A limit on the processors would pause the node for part of each period.
          resources:
            requests: { cpu: "4", memory: 16Gi }
            limits: { memory: 16Gi }
          # A rolling restart goes on only when this node has restored its buckets, within a day.
          startupProbe:
            httpGet: { path: /health/ready, port: http }
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 43200
          # This check passes during an outage of the lake, so that reads continue.
          readinessProbe:
            httpGet: { path: "/health/ready?scope=requests", port: http }
            periodSeconds: 1
            failureThreshold: 2
          livenessProbe:
            httpGet: { path: /health/live, port: http }
            timeoutSeconds: 5
            failureThreshold: 6
          # Lets the Service stop sending new connections first.
          lifecycle:
            preStop:
              sleep: { seconds: 5 }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /var/lib/snaproll }
            - { name: secret, mountPath: /etc/snaproll, readOnly: true }
            - { name: tmp, mountPath: /tmp }
      volumes:
        - name: secret
          secret: { secretName: snaproll, defaultMode: 0440 }
        - { name: tmp, emptyDir: {} }
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 200Gi }
