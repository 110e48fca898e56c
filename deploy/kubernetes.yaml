# Two coordinators and any number of workers. They need two secrets, which docs/cluster.md shows how to make:
# nearjoin-credentials with node.json, and nearjoin-store with the AWS_* variables.
apiVersion: v1
kind: Service
metadata:
  name: nearjoin
spec:
  # Nodes and clients call each coordinator by its own name, as nearjoin-0.nearjoin.
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: nearjoin, role: coordinator}
  ports:
    - {name: cluster, port: 7700}
    - {name: page, port: 7701}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: nearjoin
spec:
  serviceName: nearjoin
  replicas: 2
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: nearjoin, role: coordinator}
  template:
    metadata:
      labels: {app: nearjoin, role: coordinator}
    spec:
      securityContext: {runAsNonRoot: true, fsGroup: 10001}
      containers:
        - name: coordinator
          image: nearjoin
          args:
            - coordinator
            - --credentials=/credentials/node.json
            - --listen=0.0.0.0:7700
            - --advertise=$(POD_NAME).nearjoin
            - --serve=s3://vectors
            - --state=s3://vectors/state
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
          envFrom:
            - secretRef: {name: nearjoin-store}
          resources:
            requests: {cpu: "1", memory: 2Gi}
          livenessProbe:
            httpGet: {path: /healthz, port: 7701, scheme: HTTPS}
            timeoutSeconds: 5
          volumeMounts:
            - {name: credentials, mountPath: /credentials, readOnly: true}
      volumes:
        - name: credentials
          secret: {secretName: nearjoin-credentials, defaultMode: 0440}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: nearjoin-worker
spec:
  replicas: 8
  selector:
    matchLabels: {app: nearjoin, role: worker}
  template:
    metadata:
      labels: {app: nearjoin, role: worker}
    spec:
      securityContext: {runAsNonRoot: true, fsGroup: 10001}
      # A worker takes up to 25 s to hand over its work, unless --hand-over says otherwise.
      terminationGracePeriodSeconds: 30
      containers:
        - name: worker
          image: nearjoin
          args:
            - worker
            - --credentials=/credentials/node.json
            - --cluster=nearjoin-0.nearjoin:7700,nearjoin-1.nearjoin:7700
            - --listen=0.0.0.0:7710
            - --advertise=$(POD_IP)
            - --health=0.0.0.0:7711
            - --serve=s3://vectors
            - --scratch=/scratch
            # The worker sees the node's free space, and not the volume's limit, past which it is evicted.
            - --scratch-size=190G
            # To keep indexes between nights, enable this and the two lines for its volume.
            # - --cache=/cache
          env:
            - name: POD_IP
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
          envFrom:
            - secretRef: {name: nearjoin-store}
          # A worker takes its threads and its memory from these limits.
          resources:
            limits: {cpu: "8", memory: 32Gi, ephemeral-storage: 201Gi}
          livenessProbe:
            httpGet: {path: /healthz, port: 7711}
            timeoutSeconds: 5
          volumeMounts:
            - {name: credentials, mountPath: /credentials, readOnly: true}
            - {name: scratch, mountPath: /scratch}
            # - {name: cache, mountPath: /cache}
      volumes:
        - name: credentials
          secret: {secretName: nearjoin-credentials, defaultMode: 0440}
        - name: scratch
          emptyDir: {sizeLimit: 200Gi}
        # A folder of the node outlasts its pods. User 10001 must own it.
        # - {name: cache, hostPath: {path: /var/cache/nearjoin, type: Directory}}
---
# A job survives the loss of a quarter of its workers.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: nearjoin-worker
spec:
  maxUnavailable: 20%
  selector:
    matchLabels: {app: nearjoin, role: worker}
