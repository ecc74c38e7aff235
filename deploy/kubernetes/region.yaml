# One region's nodes. docs/install.md says how to use this. For another region, change each "us" below.
apiVersion: v1
kind: Service
metadata:
  name: tidemark
spec:
  clusterIP: None
  # Nodes must find each other before they are ready, and a region that is cut off must keep its clients.
  publishNotReadyAddresses: true
  selector: {app: tidemark}
  ports:
    - {name: client, port: 7000}
    - {name: peer, port: 7100}
    - {name: admin, port: 7200}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: tidemark-us
spec:
  # Any two nodes of a region may share a shard, and two of its three copies must stay.
  maxUnavailable: 1
  selector:
    matchLabels: {app: tidemark, region: us}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: us
spec:
  serviceName: tidemark
  replicas: 3
  ordinals: {start: 1} # so that the pods are us-1, us-2 and us-3
  podManagementPolicy: Parallel # no node is ready until `tidemark init` has reached them all
  updateStrategy: {type: OnDelete} # `tidemark rolling-restart` knows when it is safe, across all three regions
  selector:
    matchLabels: {app: tidemark, region: us}
  template:
    metadata:
      labels: {app: tidemark, region: us}
    spec:
      terminationGracePeriodSeconds: 15
      automountServiceAccountToken: false
      enableServiceLinks: false # a service named tidemark would set variables that begin with TIDEMARK_
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: tidemark}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app: tidemark, region: us}
      containers:
        - name: tidemark
          image: tidemark
          args: [node, --config, /etc/tidemark/tidemark.toml, --name, $(POD_NAME), --data, /var/lib/tidemark, --log-format, json]
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: NODE_NAME
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
            # This is how a node that has moved is told from one that has restarted, so it must name the computer.
            # A computer's name is unique only within one Kubernetes cluster.
            - name: TIDEMARK_HOST_ID
              value: us/$(NODE_NAME)
            # Keep this equal to the request below. A limit on CPU would tell the node as much, but would also pause it.
            - name: GOMAXPROCS
              value: "4"
          ports:
            - {name: client, containerPort: 7000}
            - {name: peer, containerPort: 7100}
            - {name: admin, containerPort: 7200}
          resources:
            requests: {cpu: "4", memory: 4Gi}
            limits: {memory: 4Gi} # the node sizes its caches by this, and otherwise by the whole computer
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          # Readiness only holds up evictions, so it asks whether the next node may go.
          readinessProbe:
            httpGet: {scheme: HTTPS, port: admin, path: "/readyz?level=strong"}
            periodSeconds: 5
            timeoutSeconds: 3
          # The others go on without a stalled node, so there is no hurry to restart it.
          livenessProbe:
            httpGet: {scheme: HTTPS, port: admin, path: /healthz}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 30
          startupProbe:
            httpGet: {scheme: HTTPS, port: admin, path: /healthz}
            periodSeconds: 5
            failureThreshold: 720
          volumeMounts:
            - {name: data, mountPath: /var/lib/tidemark}
            - {name: files, mountPath: /etc/tidemark, readOnly: true}
            - {name: memento, mountPath: /dev/shm}
      volumes:
        # It outlasts the container, so that a restart within the pod does not count as a reboot.
        - name: memento
          emptyDir: {medium: Memory}
        - name: files
          secret:
            secretName: tidemark
            defaultMode: 0440
            items:
              - {key: tidemark.toml, path: tidemark.toml}
              - {key: users.toml, path: users.toml}
              - {key: ca.pem, path: certs/ca.pem}
              - {key: revoked.toml, path: certs/revoked.toml}
              - {key: us-1.pem, path: certs/nodes/us-1.pem}
              - {key: us-2.pem, path: certs/nodes/us-2.pem}
              - {key: us-3.pem, path: certs/nodes/us-3.pem}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOncePod]
        resources:
          requests: {storage: 100Gi}
