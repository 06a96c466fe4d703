apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: wulan-data
spec:
  serviceName: wulan-nodes
  replicas: 6
  # After a stop of all nodes, none is ready until others run, so pods must not wait for each other.
  # A rolling update still replaces one pod at a time.
  podManagementPolicy: Parallel
  selector:
    matchLabels: { app: wulan, role: data }
  template:
    metadata:
      labels: { app: wulan, role: data }
    spec:
      terminationGracePeriodSeconds: 180
      # Kubernetes would otherwise set WULAN_* variables for the service named wulan.
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: { app: wulan, role: data }
      containers:
        - name: wulan
          image: wulan-search
          args:
            - node
            - --roles=data
            - --name=$(POD_NAME)
            - --zone=$(POD_ZONE)
            - --http=$(POD_NAME).wulan-nodes:9200
            - --http-bind=0.0.0.0:9200
            - --transport=$(POD_NAME).wulan-nodes:9700
            - --transport-bind=0.0.0.0:9700
            - --masters=wulan-master-0.wulan-nodes:9700,wulan-master-1.wulan-nodes:9700,wulan-master-2.wulan-nodes:9700
            - --security-dir=/etc/wulan/security
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: { fieldPath: metadata.name }
            - name: POD_ZONE
              valueFrom:
                fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" }
            - name: WULAN_JAVA_OPTIONS
              value: -Xms4g -Xmx4g -XX:+AlwaysPreTouch
          ports:
            - { name: https, containerPort: 9200 }
            - { name: transport, containerPort: 9700 }
          # There is no liveness probe, because one would end a long replay or catch-up.
          readinessProbe:
            httpGet: { path: /_ready, port: https, scheme: HTTPS }
            periodSeconds: 2
            failureThreshold: 2
          # There is no CPU limit, because throttling pauses the node.
          resources:
            requests: { cpu: "4", memory: 16Gi }
            limits: { memory: 16Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /var/lib/wulan }
            - { name: security, mountPath: /etc/wulan/security, readOnly: true }
            - { name: temporary, mountPath: /tmp }
      volumes:
        - name: security
          secret: { secretName: wulan-security }
        - name: temporary
          emptyDir: {}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 500Gi }
