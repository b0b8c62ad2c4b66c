openapi: 3.1.0
info:
  title: Torpor control API
  version: "1"
  description: |
    Every node serves it on its control listener. Calls to services go to another listener, and are not described here.
    Every GET also answers HEAD. Answers may gain fields.
  license: {name: Apache-2.0, identifier: Apache-2.0}
servers:
  - {url: "http://127.0.0.1:3001", description: "The first node of `torpor up`"}
security: [{token: []}]

paths:
  /healthz:
    get:
      operationId: health
      summary: Answers while the process runs
      security: []
      responses: {"200": {$ref: "#/components/responses/Health"}, default: {$ref: "#/components/responses/Problem"}}
  /readyz:
    get:
      operationId: ready
      summary: Answers 200 once the node serves and votes in all its groups, and 503 before
      security: []
      responses: {"200": {$ref: "#/components/responses/Health"}, default: {$ref: "#/components/responses/Problem"}}
  /metrics:
    get:
      operationId: metrics
      summary: Read the metrics (the operator's token, or the one for metrics)
      responses:
        "200":
          description: In the OpenMetrics format if `Accept` names it, and otherwise in Prometheus's text format
          content:
            application/openmetrics-text: {schema: {type: string}}
            text/plain: {schema: {type: string}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/node:
    get:
      operationId: node
      summary: Show this node (operator only)
      responses:
        "200":
          description: The node
          content: {application/json: {schema: {$ref: "#/components/schemas/Node"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/activity:
    get:
      operationId: activity
      summary: Sum up the recent calls of all nodes (operator only)
      parameters:
        - $ref: "#/components/parameters/stepSeconds"
        - $ref: "#/components/parameters/points"
        - $ref: "#/components/parameters/failing"
      responses:
        "200":
          description: The latest steps that are over
          content: {application/json: {schema: {$ref: "#/components/schemas/Activity"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/node/credentials:
    get:
      operationId: credentials
      summary: Say whose credentials this node has (operator only)
      responses:
        "200":
          description: Their holder
          content: {application/json: {schema: {$ref: "#/components/schemas/Holder"}}}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: updateCredentials
      summary: Take one step of `torpor cluster rotate` (operator only)
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SignedUpdate"}}}
      responses:
        "200":
          description: The update is on disk, and in force for new connections and requests
          content: {application/json: {schema: {$ref: "#/components/schemas/Holder"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cluster:
    get:
      operationId: cluster
      summary: Show the cluster as this node sees it (operator only)
      responses:
        "200":
          description: The cluster
          content: {application/json: {schema: {$ref: "#/components/schemas/Cluster"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cluster/metrics-token:
    get:
      operationId: metricsToken
      summary: Show the token that can only read the metrics (operator only)
      responses:
        "200":
          description: It lasts until the operator's token is rotated
          content: {application/json: {schema: {type: object, required: [token], properties: {token: {type: string}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cluster/map-token:
    get:
      operationId: mapToken
      summary: Show the token that can only read the map (operator only)
      responses:
        "200":
          description: It lasts until the operator's token is rotated
          content: {application/json: {schema: {type: object, required: [token], properties: {token: {type: string}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/map:
    get:
      operationId: map
      summary: Show where a balancer should send each service's calls (the operator's token, or the one for the map)
      responses:
        "200":
          description: The map
          content: {application/json: {schema: {$ref: "#/components/schemas/Map"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/map/domains:
    get:
      operationId: mapDomains
      summary: List every custom domain with its service, for a balancer (the operator's token, or the one for the map)
      parameters:
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: A page
          content: {application/json: {schema: {$ref: "#/components/schemas/RoutedDomainPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cluster/backup/rows:
    post:
      operationId: backupRows
      summary: Read a page of a shard, for `torpor cluster backup` (operator only)
      requestBody: &backupBody
        description: In the format of backups, which only `torpor` reads and writes
        content:
          application/octet-stream: {}
      responses:
        "200": *backupBody
        default: {$ref: "#/components/responses/Problem"}
  /v1/cluster/backup/code:
    post:
      operationId: backupCode
      summary: Read some stored code, for `torpor cluster backup` (operator only)
      requestBody: *backupBody
      responses:
        "200": *backupBody
        default: {$ref: "#/components/responses/Problem"}
  /v1/cluster/backup/sign:
    post:
      operationId: backupSign
      summary: Sign a backup's manifest, for `torpor cluster backup` (operator only)
      requestBody: *backupBody
      responses:
        "200": *backupBody
        default: {$ref: "#/components/responses/Problem"}
  /v1/cluster/backup/made:
    post:
      operationId: backupMade
      summary: Put a backup's time into this node's metrics, for `torpor cluster backup` (operator only)
      requestBody: *backupBody
      responses:
        "200": *backupBody
        default: {$ref: "#/components/responses/Problem"}
  /v1/cluster/upgrade:
    post:
      operationId: upgrade
      summary: Take one step of switching all nodes to another program (operator only)
      description: Each member's `program` in `GET /v1/cluster` shows how far it has followed the order.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [step]
              properties:
                step: {enum: [prepare, switch, confirm]}
                program: {enum: [next, installed], description: For `prepare`}
      responses:
        "200":
          description: The order is recorded
          content:
            application/json:
              schema: {$ref: "#/components/schemas/UpgradeOrder"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cluster/trust-disks:
    post:
      operationId: trustDisks
      summary: Let groups go on that wait for silent members after a reboot (operator only)
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [boots]
              properties:
                boots:
                  description: The members that the order is for, each with its `boot`.
                  type: object
                  additionalProperties: {type: string}
      responses:
        "200":
          description: What changed
          content:
            application/json:
              schema:
                type: object
                required: [trusted, silent]
                properties:
                  trusted:
                    description: For each member that stopped waiting, the groups in which it did
                    type: object
                    additionalProperties: {type: array, items: {type: integer, minimum: 0}}
                  silent: {type: array, items: {$ref: "#/components/schemas/Name"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cluster/recover:
    post:
      operationId: recover
      summary: Plan, or carry out, the recovery of groups that lost their quorum (operator only)
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                confirm: {type: [string, "null"], description: "The `code` of a plan. Without it, nothing changes."}
                notice:
                  description: That plan's notice, as `torpor cluster recover` signs it. Without it, a confirmation gets 403.
                  type: [object, "null"]
                  required: [notice, signatures]
                  properties:
                    notice: {type: string}
                    signatures: {type: array, items: {type: string}, description: "By the cluster's authorities, in hex"}
                without_survivor: {enum: [empty, backup, null]}
                to_read: {type: boolean, description: "The node is a copy of one that is shut out, and goes on alone. Its notice needs no signature."}
                unix_ms: {type: [integer, "null"], description: "The operator's clock, as a second opinion on the survivors'"}
      responses:
        "200":
          description: The plan
          content: {application/json: {schema: {$ref: "#/components/schemas/Recovery"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/certificates/{name}:
    parameters:
      - $ref: "#/components/parameters/certificate"
    get:
      operationId: getCertificate
      summary: Read a name's certificate and order, without the key
      responses:
        "200":
          description: What the name has
          content: {application/json: {schema: {$ref: "#/components/schemas/CertificateStatus"}}}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: putCertificate
      summary: Store a chain with its private key (the operator, or the domain's tenant)
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        required: true
        content: {application/x-pem-file: {schema: {type: string}}}
      responses:
        "200":
          description: Every node shows it
          content: {application/json: {schema: {$ref: "#/components/schemas/CertificateStatus"}}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteCertificate
      summary: Delete a name's certificate
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      responses:
        "200":
          description: No node shows it
          content: {application/json: {schema: {$ref: "#/components/schemas/CertificateStatus"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/certificates/{name}/renew:
    parameters:
      - $ref: "#/components/parameters/certificate"
    post:
      operationId: renewCertificate
      summary: Order a custom domain's certificate now
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      responses:
        "200":
          description: The order is due
          content: {application/json: {schema: {$ref: "#/components/schemas/CertificateStatus"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cluster/acme:
    get:
      operationId: getAcme
      summary: Read where certificates are ordered (operator only)
      responses:
        "200":
          description: Both fields are null while ACME is off
          content: {application/json: {schema: {$ref: "#/components/schemas/Acme"}}}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: putAcme
      summary: Name an ACME directory, and agree to its terms (operator only)
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/AcmeDirectory"}}}
      responses:
        "200":
          description: The account is made
          content: {application/json: {schema: {$ref: "#/components/schemas/Acme"}}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteAcme
      summary: Turn ACME off (operator only)
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      responses:
        "200":
          description: It is off
          content: {application/json: {schema: {$ref: "#/components/schemas/Acme"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cluster/members/{member}:
    parameters:
      - $ref: "#/components/parameters/member"
    put:
      operationId: admitMember
      summary: Admit a member, as `torpor node invite` does (operator only)
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Join"}}}
      responses:
        "200":
          description: The map that the member starts from
          content: {application/json: {schema: {$ref: "#/components/schemas/Admission"}}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: removeMember
      summary: Drain a member and then shut it out (operator only)
      responses:
        "200":
          description: The removal has begun
          content: {application/json: {schema: {$ref: "#/components/schemas/MapEpoch"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cluster/members/{member}/drain:
    parameters:
      - $ref: "#/components/parameters/member"
    post:
      operationId: drainMember
      summary: Move a member's replicas to others (operator only)
      responses:
        "200":
          description: The drain has begun
          content: {application/json: {schema: {$ref: "#/components/schemas/MapEpoch"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tenants:
    get:
      operationId: listTenants
      summary: List the tenants (operator only)
      parameters:
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: A page
          content: {application/json: {schema: {$ref: "#/components/schemas/TenantPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tenants/{tenant}:
    parameters:
      - $ref: "#/components/parameters/tenant"
    get:
      operationId: tenant
      summary: Show a tenant's quotas, holdings and usage
      responses:
        "200":
          description: The tenant
          content: {application/json: {schema: {$ref: "#/components/schemas/Tenant"}}}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: putTenant
      summary: Create a tenant, or change its quotas (operator only)
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Quotas"}}}
      responses:
        "200":
          description: It existed
          content: {application/json: {schema: {$ref: "#/components/schemas/TenantName"}}}
        "201":
          description: It is new
          content: {application/json: {schema: {$ref: "#/components/schemas/TenantName"}}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteTenant
      summary: Erase a tenant and all that it has (operator only)
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      responses:
        "202":
          description: Its calls are refused. Its name is free once reading it gives 404.
          content: {application/json: {schema: {$ref: "#/components/schemas/TenantOrder"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tenants/{tenant}/state:
    parameters:
      - $ref: "#/components/parameters/tenant"
    get:
      operationId: tenantState
      summary: Read a tenant's state, without counting what it holds
      responses:
        "200":
          description: As in the tenant itself
          content: {application/json: {schema: {$ref: "#/components/schemas/TenantStanding"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tenants/{tenant}/suspend:
    parameters:
      - $ref: "#/components/parameters/tenant"
    post:
      operationId: suspendTenant
      summary: Refuse a tenant's calls and changes (operator only)
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      responses:
        "200":
          description: No call of it starts any more
          content: {application/json: {schema: {$ref: "#/components/schemas/TenantOrder"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tenants/{tenant}/resume:
    parameters:
      - $ref: "#/components/parameters/tenant"
    post:
      operationId: resumeTenant
      summary: Serve a suspended tenant again (operator only)
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      responses:
        "200":
          description: No call is refused for the suspension any more
          content: {application/json: {schema: {$ref: "#/components/schemas/TenantOrder"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tenants/{tenant}/resume-new-owner:
    parameters:
      - $ref: "#/components/parameters/tenant"
    post:
      operationId: resumeNewOwner
      summary: Erase what the former owner of a tenant in doubt has left, and serve it again (operator only)
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      responses:
        "200":
          description: The former owner is erased, and no call is refused for the suspension any more
          content: {application/json: {schema: {$ref: "#/components/schemas/TenantOrder"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tenants/{tenant}/tokens:
    parameters:
      - $ref: "#/components/parameters/tenant"
    get:
      operationId: listTokens
      summary: List a tenant's tokens (operator only)
      parameters:
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: A page
          content: {application/json: {schema: {$ref: "#/components/schemas/TokenPage"}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: addToken
      summary: Make a token for this tenant alone (operator only)
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/TokenRequest"}}}
      responses:
        "201":
          description: The token, which is shown only once
          content: {application/json: {schema: {$ref: "#/components/schemas/NewToken"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tenants/{tenant}/tokens/{id}:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/id"
    delete:
      operationId: revokeToken
      summary: Revoke a token (operator only)
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      responses:
        "200":
          description: It is revoked
          content: {application/json: {schema: {$ref: "#/components/schemas/TokenId"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tenants/{tenant}/tokens/{id}/reinstate:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/id"
    post:
      operationId: reinstateToken
      summary: Make a token good again that a recovery has suspended (operator only)
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      responses:
        "200":
          description: It is good
          content: {application/json: {schema: {$ref: "#/components/schemas/TokenId"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tenants/{tenant}/usage:
    parameters:
      - $ref: "#/components/parameters/tenant"
    get:
      operationId: usage
      summary: List usage by service
      parameters:
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: A page
          content: {application/json: {schema: {$ref: "#/components/schemas/UsagePage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tenants/{tenant}/activity:
    parameters:
      - $ref: "#/components/parameters/tenant"
    get:
      operationId: tenantActivity
      summary: Sum up the recent calls to a tenant's services
      parameters:
        - $ref: "#/components/parameters/stepSeconds"
        - $ref: "#/components/parameters/points"
        - $ref: "#/components/parameters/failing"
      responses:
        "200":
          description: The latest steps that are over
          content: {application/json: {schema: {$ref: "#/components/schemas/Activity"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/top:
    get:
      operationId: top
      summary: Rank tenants or services (operator only)
      parameters:
        - {name: of, in: query, description: "By default tenants, or a tenant's services", schema: {enum: [tenants, services]}}
        - {name: by, in: query, schema: {enum: [cpu, calls, failed, refused], default: cpu}}
        - {name: seconds, in: query, schema: {type: integer, minimum: 1, maximum: 3600, default: 60}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 100, default: 20}}
      responses:
        "200":
          description: The highest first
          content: {application/json: {schema: {$ref: "#/components/schemas/Top"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tenants/{tenant}/top:
    parameters:
      - $ref: "#/components/parameters/tenant"
    get:
      operationId: tenantTop
      summary: Rank a tenant's services
      parameters:
        - {name: of, in: query, description: "By default tenants, or a tenant's services", schema: {enum: [tenants, services]}}
        - {name: by, in: query, schema: {enum: [cpu, calls, failed, refused], default: cpu}}
        - {name: seconds, in: query, schema: {type: integer, minimum: 1, maximum: 3600, default: 60}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 100, default: 20}}
      responses:
        "200":
          description: The highest first
          content: {application/json: {schema: {$ref: "#/components/schemas/Top"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/usage:
    get:
      operationId: dailyUsage
      summary: List what every tenant has used on each day (operator only)
      parameters:
        - {name: from, in: query, description: The first day in UTC, schema: {type: string, format: date}}
        - {name: to, in: query, description: The last day, schema: {type: string, format: date}}
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: A page, by day and then by tenant
          content: {application/json: {schema: {$ref: "#/components/schemas/DayPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tenants/{tenant}/services/{service}/hold:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/service"
    put:
      operationId: hold
      summary: Refuse the service's calls, and its tenant's changes (operator only)
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      responses:
        "200":
          description: Every call that starts from now on runs this generation or a newer one
          content: {application/json: {schema: {$ref: "#/components/schemas/Acknowledgment"}}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: liftHold
      summary: Serve it again (operator only)
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      responses:
        "200":
          description: Every call that starts from now on runs this generation or a newer one
          content: {application/json: {schema: {$ref: "#/components/schemas/Acknowledgment"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tenants/{tenant}/audit:
    parameters:
      - $ref: "#/components/parameters/tenant"
    get:
      operationId: audit
      summary: Read the audit trail
      parameters:
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: A page
          content: {application/json: {schema: {$ref: "#/components/schemas/AuditPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tenants/{tenant}/services:
    parameters:
      - $ref: "#/components/parameters/tenant"
    get:
      operationId: listServices
      summary: List the services by name
      parameters:
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: A page
          content: {application/json: {schema: {$ref: "#/components/schemas/ServicePage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tenants/{tenant}/services/{service}:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/service"
    get:
      operationId: service
      summary: Show the current generation
      responses:
        "200":
          description: The generation
          headers: {ETag: {description: The generation in quotes, schema: {type: string}}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Generation"}}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteService
      summary: Delete a service, keeping its history and its data
      parameters:
        - {name: purge, in: query, description: "Erase the data, also of a deleted service", schema: {type: boolean}}
        - $ref: "#/components/parameters/idempotencyKey"
        - $ref: "#/components/parameters/ifMatch"
      responses:
        "200":
          description: Every call that starts from now on runs this generation or a newer one
          content: {application/json: {schema: {$ref: "#/components/schemas/Acknowledgment"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tenants/{tenant}/services/{service}/components/{digest}:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/service"
      - $ref: "#/components/parameters/digest"
    get:
      operationId: download
      summary: Get back an uploaded component
      responses:
        "200":
          description: Its bytes
          content: {application/wasm: {}}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: upload
      summary: Check, compile and store a component of up to 128 MiB
      requestBody:
        required: true
        content: {application/wasm: {}}
      responses:
        "200":
          description: The service had it
          content: {application/json: {schema: {$ref: "#/components/schemas/Stored"}}}
        "201":
          description: It is durable
          content: {application/json: {schema: {$ref: "#/components/schemas/Stored"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tenants/{tenant}/services/{service}/parts/{digest}:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/service"
      - $ref: "#/components/parameters/digest"
    get:
      operationId: downloadPart
      summary: Get back a part of static files. `HEAD` only tells whether the service has it.
      responses:
        "200":
          description: The uploaded bytes
          content: {application/octet-stream: {}}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: uploadPart
      summary: Store 1 byte to 4 MiB of static files' bytes
      requestBody:
        required: true
        content: {application/octet-stream: {}}
      responses:
        "200":
          description: The service had it
          content: {application/json: {schema: {$ref: "#/components/schemas/StoredFiles"}}}
        "201":
          description: It is durable
          content: {application/json: {schema: {$ref: "#/components/schemas/StoredFiles"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tenants/{tenant}/services/{service}/listings/{digest}:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/service"
      - $ref: "#/components/parameters/digest"
    get:
      operationId: downloadListing
      summary: Get back a listing of static files. `HEAD` only tells whether the service has it.
      responses:
        "200":
          description: The uploaded bytes
          content: {application/json: {schema: {$ref: "#/components/schemas/Listing"}}}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: uploadListing
      summary: Store a listing, once the service has all its parts
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Listing"}}}
      responses:
        "200":
          description: The service had it
          content: {application/json: {schema: {$ref: "#/components/schemas/StoredFiles"}}}
        "201":
          description: It is durable
          content: {application/json: {schema: {$ref: "#/components/schemas/StoredFiles"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tenants/{tenant}/services/{service}/domains:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/service"
    get:
      operationId: listDomains
      summary: List a service's custom domains by name, with their certificates
      parameters:
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: A page
          content: {application/json: {schema: {$ref: "#/components/schemas/DomainPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tenants/{tenant}/services/{service}/domains/{host}:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/service"
      - $ref: "#/components/parameters/host"
    put:
      operationId: addDomain
      summary: Give a service a custom domain
      description: A tenant's token needs proof by a DNS TXT record, which the refusal `domain_unproven` gives.
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      responses:
        "200":
          description: The service had it
          content: {application/json: {schema: {$ref: "#/components/schemas/DomainName"}}}
        "201":
          description: Every node follows it
          content: {application/json: {schema: {$ref: "#/components/schemas/DomainName"}}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: removeDomain
      summary: Remove a custom domain, with its certificate
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      responses:
        "200":
          description: No node follows it
          content: {application/json: {schema: {$ref: "#/components/schemas/DomainName"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tenants/{tenant}/services/{service}/generations:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/service"
    get:
      operationId: history
      summary: List the kept generations, newest first
      parameters:
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: A page
          content: {application/json: {schema: {$ref: "#/components/schemas/GenerationPage"}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: change
      summary: Deploy, roll out or roll back, always as a new generation
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
        - $ref: "#/components/parameters/ifMatch"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Change"}}}
      responses:
        "201":
          description: Every call that starts from now on runs this generation or a newer one
          content: {application/json: {schema: {$ref: "#/components/schemas/Acknowledgment"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tenants/{tenant}/services/{service}/generations/{generation}:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/service"
      - $ref: "#/components/parameters/generation"
    get:
      operationId: generation
      summary: Show one generation
      responses:
        "200":
          description: The generation
          headers: {ETag: {description: The generation in quotes, schema: {type: string}}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Generation"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tenants/{tenant}/services/{service}/calls/{key}:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/service"
      - $ref: "#/components/parameters/key"
    get:
      operationId: outcome
      summary: Show the recorded outcome of a call. It is 409 while the call runs, and a 404 is not final
      responses:
        "200":
          description: The outcome, which never changes
          content: {application/json: {schema: {$ref: "#/components/schemas/Outcome"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tenants/{tenant}/services/{service}/logs:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/service"
    get:
      operationId: logs
      summary: Read the latest lines, or those from a time or after an earlier page
      parameters:
        - {name: since_unix_ms, in: query, description: Start from then. Send it with each page., schema: {type: integer, minimum: 0}}
        - $ref: "#/components/parameters/until"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: A page
          content: {application/json: {schema: {$ref: "#/components/schemas/LogPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tenants/{tenant}/services/{service}/requests:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/service"
    get:
      operationId: listRequests
      summary: Read records of calls, newest first
      parameters:
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/until"
        - $ref: "#/components/parameters/seconds"
        - $ref: "#/components/parameters/since"
        - $ref: "#/components/parameters/ofGeneration"
        - $ref: "#/components/parameters/ofRevision"
        - $ref: "#/components/parameters/ofCanary"
        - $ref: "#/components/parameters/ofStatus"
        - $ref: "#/components/parameters/limit"
        - {name: id, in: query, schema: {$ref: "#/components/schemas/CallId"}}
        - {name: min_ms, in: query, description: The least total time, schema: {type: integer, minimum: 0}}
      responses:
        "200":
          description: What the members that answered have
          content: {application/json: {schema: {$ref: "#/components/schemas/Requests"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tenants/{tenant}/services/{service}/stats:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/service"
    get:
      operationId: stats
      summary: Count and time recent calls by revision and status
      parameters:
        - {name: made_unix_ms, in: query, description: "In place of `seconds`: all calls of the `generation`, which was created then", schema: {type: integer, minimum: 0}}
        - $ref: "#/components/parameters/seconds"
        - $ref: "#/components/parameters/since"
        - $ref: "#/components/parameters/ofGeneration"
        - $ref: "#/components/parameters/ofRevision"
        - $ref: "#/components/parameters/ofCanary"
        - $ref: "#/components/parameters/ofStatus"
      responses:
        "200":
          description: What the members that answered have
          content: {application/json: {schema: {$ref: "#/components/schemas/Stats"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tenants/{tenant}/services/{service}/prune:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/service"
    post:
      operationId: prune
      summary: Drop all but the newest generations, and every upload that those do not name
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Prune"}}}
      responses:
        "200":
          description: They count as storage no more
          content: {application/json: {schema: {$ref: "#/components/schemas/Prune"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tenants/{tenant}/services/{service}/restore:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/service"
    post:
      operationId: restoreService
      summary: Begin a restore, which erases the service's data and refuses its calls and changes (operator only)
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Restore"}}}
      responses:
        "201":
          description: Every call that starts from now on runs this generation or a newer one
          content: {application/json: {schema: {$ref: "#/components/schemas/Acknowledgment"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tenants/{tenant}/services/{service}/restore/{generation}/data:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/service"
      - {name: generation, in: path, required: true, description: The one that began the restore, schema: {type: integer}}
    post:
      operationId: fillService
      summary: Write a part of a backup, in the format of `torpor tenant restore` (operator only)
      requestBody:
        required: true
        content: {application/octet-stream: {}}
      responses:
        "200":
          description: It is written
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tenants/{tenant}/services/{service}/restore/{generation}/release:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/service"
      - {name: generation, in: path, required: true, description: The one that began the restore, schema: {type: integer}}
    post:
      operationId: finishRestore
      summary: Finish a restore (operator only)
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/RestoredRelease"}}}
      responses:
        "201":
          description: Every call that starts from now on runs this generation or a newer one
          content: {application/json: {schema: {$ref: "#/components/schemas/Acknowledgment"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tenants/{tenant}/services/{service}/schedules:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/service"
    get:
      operationId: schedules
      summary: Show the schedules and their recent ticks
      responses:
        "200":
          description: The only page
          content: {application/json: {schema: {$ref: "#/components/schemas/SchedulePage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tenants/{tenant}/services/{service}/jobs:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/service"
    get:
      operationId: listJobs
      summary: List jobs, with the size and age of the backlog
      parameters:
        - {name: state, in: query, schema: {$ref: "#/components/schemas/JobState"}}
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: A page, with one state after another
          content: {application/json: {schema: {$ref: "#/components/schemas/JobPage"}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: sendJob
      summary: Keep a request, for the service to run later
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/NewJob"}}}
      responses:
        "202":
          description: Most replicas have synced it
          content: {application/json: {schema: {$ref: "#/components/schemas/AcceptedJob"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tenants/{tenant}/services/{service}/jobs/{job}:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/service"
      - {name: job, in: path, required: true, schema: {type: string, pattern: "^[0-9a-f]{32}$"}}
    get:
      operationId: getJob
      summary: Show a job, with its request while that is kept
      responses:
        "200":
          description: The job
          content: {application/json: {schema: {$ref: "#/components/schemas/Job"}}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: cancelJob
      summary: End a job that waits or is dead, and delete its request
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      responses:
        "200":
          description: The job afterwards
          content: {application/json: {schema: {$ref: "#/components/schemas/Job"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tenants/{tenant}/services/{service}/jobs/{job}/retry:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/service"
      - {name: job, in: path, required: true, schema: {type: string, pattern: "^[0-9a-f]{32}$"}}
    post:
      operationId: retryJob
      summary: Give a dead job its attempts anew
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      responses:
        "200":
          description: The job afterwards
          content: {application/json: {schema: {$ref: "#/components/schemas/Job"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tenants/{tenant}/services/{service}/stores/{store}/keys:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/service"
      - $ref: "#/components/parameters/store"
    get:
      operationId: listKeys
      summary: List the keys of a key-value store
      parameters:
        - {name: prefix, in: query, schema: {type: string}, description: Only the keys that start with this}
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: A page, in the byte order of the keys
          content: {application/json: {schema: {$ref: "#/components/schemas/KeyPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tenants/{tenant}/services/{service}/stores/{store}/keys/{key}:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/service"
      - $ref: "#/components/parameters/store"
      - {name: key, in: path, required: true, schema: {type: string}}
    get:
      operationId: getValue
      summary: Read a key's value
      responses:
        "200":
          description: The value
          content: {application/octet-stream: {}}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: setValue
      summary: Set a key to the body
      parameters:
        - {name: ttl_ms, in: query, schema: {type: integer, minimum: 1}, description: The key expires after so long}
        - {name: expires_unix_ms, in: query, schema: {type: integer}, description: Or at this time}
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        required: true
        content: {application/octet-stream: {}}
      responses:
        "200":
          description: Most replicas have synced it
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteKey
      summary: Delete a key, whether it is there or not
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      responses:
        "200":
          description: Most replicas have synced it
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tenants/{tenant}/services/{service}/stores/{store}/entries:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/service"
      - $ref: "#/components/parameters/store"
    get:
      operationId: listEntries
      summary: List the keys with their values
      parameters:
        - {name: prefix, in: query, schema: {type: string}, description: Only the keys that start with this}
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: A page, in the byte order of the keys
          content: {application/json: {schema: {$ref: "#/components/schemas/EntryPage"}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: setEntries
      summary: Set up to 128 keys, whole or not at all
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Entries"}}}
      responses:
        "200":
          description: Most replicas have synced it
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tenants/{tenant}/services/{service}/stores/{store}/batch:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/service"
      - $ref: "#/components/parameters/store"
    post:
      operationId: writeBatch
      summary: Make all of the writes if all conditions hold, and otherwise none
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Batch"}}}
      responses:
        "200":
          description: Whether the writes were made
          content: {application/json: {schema: {$ref: "#/components/schemas/BatchResult"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tenants/{tenant}/services/{service}/channels/{channel}:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/service"
      - {name: channel, in: path, required: true, schema: {type: string, minLength: 1, maxLength: 255}}
    post:
      operationId: publish
      summary: Publish the body to a channel's WebSockets and held streams
      requestBody:
        content: {text/plain: {schema: {type: string}}, application/octet-stream: {}}
      responses:
        "200": {$ref: "#/components/responses/Published"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tenants/{tenant}/services/{service}/publish:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/service"
    post:
      operationId: publishItems
      summary: Publish GRIP's items, in the formats ws-message and http-stream. The path may end in a slash.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [items]
              properties:
                items:
                  type: array
                  maxItems: 100
                  items:
                    type: object
                    required: [channel]
                    properties: {channel: {type: string}, formats: {type: object, additionalProperties: {type: object}}}
      responses:
        "200": {$ref: "#/components/responses/Published"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tenants/{tenant}/services/{service}/secrets/{secret}:
    parameters:
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/service"
      - $ref: "#/components/parameters/secret"
    put:
      operationId: setSecret
      summary: Set a secret to the body, byte for byte
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
        - $ref: "#/components/parameters/ifMatch"
      requestBody:
        required: true
        content: {text/plain: {schema: {type: string}}}
      responses:
        "200":
          description: Every call that starts from now on runs this generation or a newer one
          content: {application/json: {schema: {$ref: "#/components/schemas/Acknowledgment"}}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteSecret
      summary: Delete a secret
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
        - $ref: "#/components/parameters/ifMatch"
      responses:
        "200":
          description: Every call that starts from now on runs this generation or a newer one
          content: {application/json: {schema: {$ref: "#/components/schemas/Acknowledgment"}}}
        default: {$ref: "#/components/responses/Problem"}

components:
  securitySchemes:
    token:
      type: http
      scheme: bearer
      description: The operator's token is good for everything, and a tenant's for that tenant's services.
  parameters:
    seconds: {name: seconds, in: query, description: "How far back. For stats 300 by default, and 3600 at most.", schema: {type: integer, minimum: 1}}
    until: {name: until_unix_ms, in: query, description: Nothing later than this, schema: {type: integer, minimum: 0}}
    since: {name: since_unix_ms, in: query, description: In place of `seconds`, schema: {type: integer, minimum: 0}}
    ofGeneration: {name: generation, in: query, schema: {type: integer, minimum: 1}}
    ofRevision: {name: revision, in: query, schema: {$ref: "#/components/schemas/Digest"}}
    ofCanary: {name: canary, in: query, schema: {type: boolean}}
    ofStatus: {name: status, in: query, description: Such as 404 or 5xx, schema: {type: string, pattern: "^[1-9]([0-9]{2}|xx)$"}}
    tenant: {name: tenant, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}
    service: {name: service, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}
    host: {name: host, in: path, required: true, description: A DNS name outside the cluster's domain, schema: {type: string}}
    certificate: {name: name, in: path, required: true, description: "A DNS name, or one after `*.`", schema: {type: string}}
    member: {name: member, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}
    digest: {name: digest, in: path, required: true, schema: {$ref: "#/components/schemas/Digest"}}
    generation: {name: generation, in: path, required: true, schema: {type: integer, minimum: 0}}
    id: {name: id, in: path, required: true, schema: {type: string}}
    key: {name: key, in: path, required: true, schema: {type: string}}
    secret: {name: secret, in: path, required: true, schema: {type: string}}
    store: {name: store, in: path, required: true, schema: {type: string}}
    after: {name: after, in: query, description: The `next` of the page before, schema: {type: string}}
    limit: {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
    stepSeconds: {name: step_seconds, in: query, schema: {type: integer, minimum: 5, maximum: 120, multipleOf: 5, default: 5}}
    failing: {name: failing_seconds, in: query, description: For ranking failing tenants and services, schema: {type: integer, minimum: 1, maximum: 3600, default: 300}}
    points: {name: points, in: query, description: They may span an hour at most., schema: {type: integer, minimum: 1, maximum: 120, default: 60}}
    idempotencyKey:
      name: Idempotency-Key
      in: header
      description: A repeat within 24 hours of an acknowledged change gets that acknowledgment, if it has the same token. For a write to a store it is 5 minutes. Once its tenant is deleted, it gets `key_reused`.
      schema: {type: string, maxLength: 255}
    ifMatch:
      name: If-Match
      in: header
      description: 'The current generation in quotes, or else the answer is 412. "0" means that there is no service, as does `If-None-Match: *`.'
      schema: {type: string}
  responses:
    Published:
      description: Each subscriber gets it, or is closed before it gets a later one
      content:
        application/json:
          schema: {type: object, required: [subscribers], properties: {subscribers: {type: integer}}}
    Health:
      description: Where this node takes calls
      content: {application/json: {schema: {$ref: "#/components/schemas/Health"}}}
    Problem:
      description: With `executed` "no", the request never takes effect. With "maybe", send it again with the same key.
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
  schemas:
    Name: {type: string, pattern: "^[A-Za-z0-9]([A-Za-z0-9-]{0,61}[A-Za-z0-9])?$"}
    Digest: {type: string, pattern: "^sha256:[0-9a-fA-F]{64}$"}
    CertificateStatus:
      type: object
      required: [certificate, order]
      properties:
        certificate:
          type: [object, "null"]
          properties:
            source: {enum: [operator, tenant, acme]}
            digest: {$ref: "#/components/schemas/Digest"}
            starts_unix_ms: {type: integer}
            expires_unix_ms: {type: integer}
        order:
          type: [object, "null"]
          properties:
            next_unix_ms: {type: [integer, "null"], description: Null while an order is under way or due}
            failures: {type: integer}
            error: {type: [string, "null"]}
    DomainName:
      type: object
      required: [host]
      properties:
        host: {type: string, description: In lower case and in Punycode}
    Domain:
      type: object
      required: [host, created_unix_ms, tls]
      properties:
        host: {type: string}
        created_unix_ms: {type: integer}
        tls: {$ref: "#/components/schemas/CertificateStatus"}
    DomainPage:
      type: object
      required: [items, next]
      properties:
        items: {type: array, items: {$ref: "#/components/schemas/Domain"}}
        next: {type: [string, "null"]}
    AcmeDirectory:
      type: object
      required: [directory]
      properties:
        directory: {type: string}
        directory_ca: {type: [string, "null"], description: PEM that is trusted for the directory's own HTTPS}
    Acme:
      type: object
      properties:
        directory: {type: [string, "null"]}
        account: {type: [string, "null"]}
    Size: {type: string, examples: [128MiB]}
    Duration: {type: string, examples: [30s]}
    Strings: {type: object, additionalProperties: {type: string}}
    OutcomeKind: {enum: [success, failure, refusal, undecided]}
    Problem:
      type: object
      required: [code, detail, executed]
      properties:
        code: {type: string, examples: [service_not_found]}
        detail: {type: string}
        executed: {enum: ["no", "yes", maybe]}
    Health:
      type: object
      required: [name, calls_port, domain]
      properties:
        name: {$ref: "#/components/schemas/Name"}
        cluster: {$ref: "#/components/schemas/Name"}
        removed: {type: array, items: {$ref: "#/components/schemas/Name"}, description: Former members whose certificates are void}
        shut_out: {type: boolean, description: The node has the notice of a recovery that went on without it}
        reading_copy: {type: boolean, description: "It was recovered only to read it, and has old data"}
        calls_port: {type: integer, minimum: 0}
        domain: {type: string}
    Node:
      type: object
      required: [name, ready, cells, queued_calls, wanted_components, engine, stopping, replicas]
      properties:
        name: {$ref: "#/components/schemas/Name"}
        ready: {type: boolean}
        sick: {enum: [disk, cpu, network, null], description: "Why it serves much worse than the other replicas, if it does or lately did"}
        delay_ms: {type: integer, minimum: 0, description: "What its disk, its processor and its links would add to a request that it leads"}
        call_delay_ms: {type: integer, minimum: 0, description: "That, and what stalls have lately added to its calls. Balancers choose by it."}
        peers_call_delay_ms: {type: [integer, "null"], minimum: 0, description: "The same, as a quorum of the other replicas keeps to it"}
        cells: {$ref: "#/components/schemas/Cells"}
        queued_calls: {type: integer, minimum: 0}
        wanted_components: {type: integer, minimum: 0}
        engine: {type: string, description: Nodes with the same fingerprint can run each other's native code}
        stopping: {type: boolean}
        shut_out: {type: boolean, description: "A recovery went on without it, so it serves nothing"}
        replicas: {type: array, items: {$ref: "#/components/schemas/Replica"}}
        program: {$ref: "#/components/schemas/ProgramStatus"}
    Program:
      type: object
      required: [release, protocol, store_format]
      properties:
        release: {type: string}
        protocol: {type: integer, minimum: 0, description: Only nodes with the same one talk to each other}
        store_format: {type: integer, minimum: 0, description: The newest that it reads}
    UpgradeOrder:
      type: object
      required: [number, prepare, switch, store_format]
      properties:
        number: {type: integer, minimum: 0}
        prepare: {enum: [installed, next, null]}
        switch:
          type: [object, "null"]
          required: [from, to]
          properties:
            from: {$ref: "#/components/schemas/Program"}
            to: {$ref: "#/components/schemas/Program"}
        store_format: {type: integer, minimum: 0, description: "That of the program which gave the order"}
    ProgramStatus:
      type: object
      required: [running, order, check, quiet]
      properties:
        running: {$ref: "#/components/schemas/Program"}
        order: {$ref: "#/components/schemas/UpgradeOrder"}
        check:
          type: [object, "null"]
          description: What became of that order here. Null while the node works on it.
          properties:
            passed: {$ref: "#/components/schemas/Program"}
            failed: {type: string}
        quiet: {type: boolean, description: "It is about to switch, and has no call left"}
    Cells:
      type: object
      required: [total, busy]
      properties:
        total: {type: integer, minimum: 0}
        busy: {type: integer, minimum: 0}
    Replica:
      type: object
      required: [group, leads, votes, holds_route_lease, term, applied]
      properties:
        group: {type: integer, minimum: 0}
        leads: {type: boolean}
        votes: {type: boolean}
        holds_route_lease: {type: boolean}
        waits_for: {type: array, items: {$ref: "#/components/schemas/Name"}, description: "Silent replicas without which no disk is proven current"}
        term: {type: integer, minimum: 0}
        applied: {type: integer, minimum: 0}
    Recovery:
      type: object
      required: [answered, code, done, notice, shut_out, silent, removed, groups, components_lost]
      properties:
        answered: {type: array, items: {$ref: "#/components/schemas/Name"}, description: The members that take part. Confirm only if no other node runs.}
        code: {type: string}
        done: {type: boolean}
        notice: {type: [string, "null"], description: "What the operator signs, in hex. Null if there is nothing to do."}
        shut_out: {type: boolean, description: Another recovery has shut out the members that take part}
        silent: {type: array, items: {$ref: "#/components/schemas/Name"}, description: The members that this recovery shuts out}
        removed: {type: array, items: {$ref: "#/components/schemas/Name"}, description: The former members}
        components_lost: {type: integer}
        groups:
          type: array
          items:
            type: object
            properties:
              group: {type: integer}
              root: {type: boolean}
              permille: {type: integer, description: "Its share of all services, tenants and keys"}
              source: {enum: [survivor, map, empty, backup, nothing]}
              node: {$ref: "#/components/schemas/Name"}
              may_lose: {type: boolean}
              replicas:
                type: array
                items:
                  type: object
                  properties:
                    name: {$ref: "#/components/schemas/Name"}
                    disk: {enum: [silent, empty, old, unwitnessed, whole]}
                    term: {type: integer}
                    index: {type: integer}
    Cluster:
      type: object
      required: [map_epoch, members, groups, moves]
      properties:
        map_epoch: {type: integer, minimum: 0}
        members: {type: array, items: {$ref: "#/components/schemas/Member"}}
        groups: {type: array, items: {$ref: "#/components/schemas/Group"}}
        moves: {type: integer, minimum: 0}
    Map:
      type: object
      required: [members, ranges]
      properties:
        members:
          type: array
          items:
            type: object
            required: [name, peer]
            properties:
              name: {$ref: "#/components/schemas/Name"}
              peer: {type: string}
        ranges:
          type: array
          description: Ordered by `start`. The first starts at zero, and each ends where the next starts.
          items:
            type: object
            required: [start, home, holders]
            properties:
              start: {type: integer, minimum: 0, maximum: 4294967295, description: "A position: the upper 32 bits of the XXH3-64 of a service's tenant and name, each followed by a zero byte"}
              home: {$ref: "#/components/schemas/Name"}
              holders: {type: array, items: {$ref: "#/components/schemas/Name"}}
    Member:
      type: object
      required: [name, zone, peer, alive, ready, membership, groups, finishing]
      properties:
        name: {$ref: "#/components/schemas/Name"}
        zone: {type: string}
        peer: {type: string}
        alive: {type: boolean}
        ready: {type: boolean}
        membership: {enum: [joining, active, dead, draining, leaving]}
        boot: {type: [string, "null"], description: Differs after each start of its process. Null if it has not been heard.}
        groups: {type: integer, minimum: 0}
        finishing: {type: boolean, description: "It is being drained or removed, and its calls have yet to end. A drain is done once this is false and `groups` is 0."}
        sick: {enum: [disk, cpu, network, null], description: "Why it serves much worse than the other replicas, if it does or lately did"}
        unreached: {type: array, items: {$ref: "#/components/schemas/Name"}, description: The members that it reaches only through a third}
        disk: {enum: [short, hangs, null], description: "Why it is given no replica just now, if that is for its disk"}
        program: {oneOf: [{$ref: "#/components/schemas/ProgramStatus"}, {type: "null"}], description: Null if it is not heard}
    Group:
      type: object
      required: [group, root, leader, replicas]
      properties:
        group: {type: integer, minimum: 0}
        root: {type: boolean}
        leader: {oneOf: [{$ref: "#/components/schemas/Name"}, {type: "null"}]}
        replicas: {type: array, items: {$ref: "#/components/schemas/Name"}}
        waits_for: {type: array, items: {$ref: "#/components/schemas/Name"}, description: "Silent replicas without which no disk is proven current"}
        lost_code:
          type: [object, "null"]
          description: A component of which no whole copy can be had, and a service that names it. Moves that take the shard off a node may wait for it.
          required: [component, service]
          properties:
            component: {type: string}
            service: {type: string}
    Join:
      type: object
      additionalProperties: false
      required: [cluster, zone, peer]
      properties:
        cluster: {$ref: "#/components/schemas/Name"}
        zone: {type: string}
        peer: {type: string}
    Holder:
      type: object
      required: [cluster, name, number, token_serial]
      properties:
        cluster: {$ref: "#/components/schemas/Name"}
        name: {$ref: "#/components/schemas/Name"}
        number: {type: integer, minimum: 1}
        token_serial: {type: integer, minimum: 0, description: Rises with each rotation of the operator's token}
        token: {description: The digest of that token, type: string}
        certificates: {description: Changes with its authorities and its certificate. An update is only for the ones that it names., type: string}
        authorities: {description: "The certificates of the authorities that it trusts, in PEM", type: string}
        drill: {description: "Present if it runs a drill, which an invited member takes over", type: boolean}
    SignedUpdate:
      type: object
      additionalProperties: false
      required: [update, signatures]
      properties:
        update: {type: string, description: Made by `torpor cluster rotate`}
        signatures:
          type: array
          items: {type: string}
          description: In hex. One of the first two must be by an authority that the node trusts.
    Admission:
      type: object
      required: [map_epoch, map]
      properties:
        map_epoch: {type: integer, minimum: 0}
        map: {type: string}
    MapEpoch:
      type: object
      required: [map_epoch]
      properties:
        map_epoch: {type: integer, minimum: 0}
    TenantName:
      type: object
      required: [tenant]
      properties:
        tenant: {$ref: "#/components/schemas/Name"}
    TenantPage:
      type: object
      required: [items, next]
      properties:
        items:
          type: array
          items:
            type: object
            required: [tenant]
            properties:
              tenant: {$ref: "#/components/schemas/Name"}
              in_doubt: {type: boolean, description: "Only if a restore or a recovery has suspended it, as it may have been deleted"}
        next: {type: [string, "null"]}
    TenantState:
      enum: [active, suspended, deleting]
    TenantStanding:
      type: object
      required: [ownership, state]
      properties:
        ownership: {type: integer, minimum: 0}
        state: {$ref: "#/components/schemas/TenantState"}
    TenantOrder:
      type: object
      required: [tenant, state]
      properties:
        tenant: {$ref: "#/components/schemas/Name"}
        state: {$ref: "#/components/schemas/TenantState"}
    Tenant:
      type: object
      required: [tenant, ownership, state, quotas, holdings, usage]
      properties:
        tenant: {$ref: "#/components/schemas/Name"}
        ownership: {type: integer, description: "0 for the name's first owner, and higher for each later one"}
        state: {$ref: "#/components/schemas/TenantState"}
        quotas: {$ref: "#/components/schemas/Quotas"}
        holdings: {$ref: "#/components/schemas/Holdings"}
        usage: {$ref: "#/components/schemas/Usage"}
    Quotas:
      description: In a request, null lifts a quota, and one that is left out stays as it is.
      type: object
      additionalProperties: false
      properties:
        services: {type: [integer, "null"]}
        storage_bytes: {type: [integer, "null"]}
        key_value_bytes: {type: [integer, "null"]}
        deploys_per_minute: {type: [integer, "null"]}
        concurrent_calls: {type: [integer, "null"]}
        calls_per_second: {type: [integer, "null"]}
        cpu_ms_per_second: {type: [integer, "null"]}
        connections: {type: [integer, "null"]}
        deliveries_per_second: {type: [integer, "null"]}
        max_memory_bytes: {type: [integer, "null"]}
        max_timeout_ms: {type: [integer, "null"]}
        max_cpu_ms: {type: [integer, "null"]}
        max_key_retention_ms: {type: [integer, "null"]}
    Holdings:
      type: object
      required: [services, storage_bytes]
      properties:
        services: {type: integer, minimum: 0}
        storage_bytes: {type: integer, minimum: 0}
    Usage:
      type: object
      required: [calls, cpu_us, memory_mib_us, request_bytes, response_bytes, key_value_operations, connection_ms, deliveries]
      properties:
        calls: {type: integer, minimum: 0}
        cpu_us: {type: integer, minimum: 0}
        memory_mib_us: {type: integer, minimum: 0}
        request_bytes: {type: integer, minimum: 0}
        response_bytes: {type: integer, minimum: 0}
        key_value_operations: {type: integer, minimum: 0}
        connection_ms: {type: integer, minimum: 0}
        deliveries: {type: integer, minimum: 0}
    RoutedDomainPage:
      type: object
      required: [items, next]
      properties:
        items:
          type: array
          items:
            type: object
            required: [host, tenant, service]
            properties:
              host: {type: string}
              tenant: {$ref: "#/components/schemas/Name"}
              service: {$ref: "#/components/schemas/Name"}
        next: {type: [string, "null"]}
    DayPage:
      type: object
      required: [items, next]
      properties:
        items:
          type: array
          items:
            type: object
            required: [day, tenant, ownership, usage]
            properties:
              day: {type: string, format: date}
              tenant: {$ref: "#/components/schemas/Name"}
              ownership: {type: integer, minimum: 0}
              usage: {$ref: "#/components/schemas/Usage"}
        next: {type: [string, "null"]}
    Top:
      type: object
      required: [items, silent, partial]
      properties:
        items:
          type: array
          items:
            type: object
            required: [tenant, service, cpu_us, calls, failed, refused]
            properties:
              tenant: {$ref: "#/components/schemas/Name"}
              service: {type: [string, "null"]}
              cpu_us: {type: integer, minimum: 0}
              calls: {type: integer, minimum: 0}
              failed: {type: integer, minimum: 0, description: With a status of 500 or above}
              refused: {type: integer, minimum: 0, description: Turned down by Torpor with a lower status}
        silent: {type: array, items: {$ref: "#/components/schemas/Name"}}
        partial: {type: boolean}
    ServiceUsage:
      type: object
      required: [service, usage]
      properties:
        service: {$ref: "#/components/schemas/Name"}
        usage: {$ref: "#/components/schemas/Usage"}
    UsagePage:
      type: object
      required: [items, next]
      properties:
        items: {type: array, items: {$ref: "#/components/schemas/ServiceUsage"}}
        next: {type: [string, "null"]}
    TokenRequest:
      type: object
      additionalProperties: false
      properties:
        label: {type: string, maxLength: 128}
        secret: {type: string, pattern: "^[0-9a-fA-F]{64}$", description: "The token's random part, so that a repeat with the same key gets the same token"}
        scopes: {$ref: "#/components/schemas/Scopes"}
        expires_in: {type: [string, "null"], examples: [90d]}
    Scopes:
      description: Null stands for all. Every token may read.
      type: [array, "null"]
      minItems: 1
      items: {enum: [read, logs, deploy, delete, data]}
    NewToken:
      type: object
      required: [token, id]
      properties:
        token: {type: string}
        id: {type: string}
    TokenId:
      type: object
      required: [id]
      properties:
        id: {type: string}
    Token:
      type: object
      required: [id, label, created_unix_ms, suspended]
      properties:
        id: {type: string}
        label: {type: string}
        created_unix_ms: {type: [integer, "null"]}
        suspended: {type: boolean, description: "By a recovery, until it is reinstated"}
        scopes: {$ref: "#/components/schemas/Scopes"}
        expires_unix_ms: {type: [integer, "null"]}
    TokenPage:
      type: object
      required: [items, next]
      properties:
        items: {type: array, items: {$ref: "#/components/schemas/Token"}}
        next: {type: [string, "null"]}
    AuditEntry:
      type: object
      required: [unix_ms, token, action, service, generation, detail]
      properties:
        unix_ms: {type: integer, minimum: 0}
        token: {type: [string, "null"]}
        action:
          enum: [deploy, rollout, rollback, delete, hold, lift_hold, set_secret, delete_secret,
                 create_tenant, set_quotas, add_token, revoke_token, reinstate_token, prune,
                 suspend_tenant, resume_tenant, add_domain, remove_domain, lose_domain,
                 set_certificate, delete_certificate]
        service: {oneOf: [{$ref: "#/components/schemas/Name"}, {type: "null"}]}
        generation: {type: [integer, "null"]}
        detail: {type: string}
    AuditPage:
      type: object
      required: [items, next]
      properties:
        items: {type: array, items: {$ref: "#/components/schemas/AuditEntry"}}
        next: {type: [string, "null"]}
    Service:
      type: object
      required: [name, generation, created_unix_ms, held]
      properties:
        name: {$ref: "#/components/schemas/Name"}
        held: {type: boolean, description: The operator has put it on hold}
        generation: {type: integer, minimum: 0}
        created_unix_ms: {type: integer, minimum: 0}
    ServicePage:
      type: object
      required: [items, next]
      properties:
        items: {type: array, items: {$ref: "#/components/schemas/Service"}}
        next: {type: [string, "null"]}
    Stored:
      type: object
      required: [component, preparable, warnings]
      properties:
        component: {$ref: "#/components/schemas/Digest"}
        preparable: {type: boolean, description: "Its top-level code reads settings, so a node runs that again with them"}
        warnings: {type: array, items: {type: string}, description: "Why it may give wrong answers, such as JavaScript from componentize-js"}
    StoredFiles:
      type: object
      required: [digest]
      properties:
        digest: {$ref: "#/components/schemas/Digest"}
    Listing:
      type: object
      required: [parts, files]
      properties:
        parts: {type: array, items: {$ref: "#/components/schemas/ListedPart"}}
        files: {type: object, description: By their paths, additionalProperties: {$ref: "#/components/schemas/ListedFile"}}
    ListedPart:
      type: object
      required: [digest, size]
      properties:
        digest: {$ref: "#/components/schemas/Digest"}
        size: {type: integer, minimum: 1, maximum: 4194304}
    ListedFile:
      type: object
      required: [digest, size, at]
      properties:
        digest: {$ref: "#/components/schemas/Digest"}
        size: {type: integer, minimum: 0}
        at:
          description: For each 4 MiB of the file, a position in `parts` and an offset in that part
          type: array
          items: {type: array, items: {type: integer, minimum: 0}, minItems: 2, maxItems: 2}
    Acknowledgment:
      type: object
      required: [generation]
      properties:
        generation: {type: integer, minimum: 0}
        missing_secrets: {type: array, items: {type: string}, description: "After a rollback, those that the old code had and now lacks"}
    Change:
      oneOf:
        - $ref: "#/components/schemas/Deploy"
        - $ref: "#/components/schemas/Rollout"
        - $ref: "#/components/schemas/Rollback"
    Deploy:
      type: object
      additionalProperties: false
      properties:
        component: {$ref: "#/components/schemas/Digest"}
        routes: {type: array, items: {$ref: "#/components/schemas/Route"}}
        limits: {$ref: "#/components/schemas/Limits"}
        variables: {$ref: "#/components/schemas/Strings"}
        capabilities: {$ref: "#/components/schemas/Capabilities"}
        schedules: {type: array, items: {$ref: "#/components/schemas/Schedule"}}
        jobs: {$ref: "#/components/schemas/JobSettings"}
        secrets: {$ref: "#/components/schemas/Strings"}
        sticky_header: {type: string}
        credential_headers: {type: array, items: {type: string}, maxItems: 16}
        streaming: {type: boolean}
        websockets: {type: boolean}
        canary: {type: integer, minimum: 1, maximum: 100}
      oneOf: [{required: [component]}, {required: [routes]}]
    Restore:
      type: object
      additionalProperties: false
      properties:
        ownership: {type: integer, description: The tenant's. A later owner of its name is refused.}
        replace: {type: boolean, description: "The service may exist, and loses its history too"}
        hold: {type: boolean, description: Put the service on hold}
        kept: {type: [object, "null"], description: Where the backup ends. Keys that wrote later answer `lease_lost`.}
        former_secrets: {type: object, description: Fingerprints from a backup}
        former_values: {type: array, items: {type: object}, description: Further former secrets}
    RestoredRelease:
      description: Its revisions inherit no secrets.
      type: object
      additionalProperties: false
      required: [stable]
      properties:
        stable: {$ref: "#/components/schemas/Deploy"}
        canary: {$ref: "#/components/schemas/Deploy"}
        unprepared: {type: boolean, description: "Run no top-level code, and take no call until the next change"}
    Prune:
      type: object
      additionalProperties: false
      properties:
        keep: {type: integer, minimum: 1, default: 2}
    Rollout:
      description: 100 promotes the canary, and 0 drops it.
      type: object
      additionalProperties: false
      required: [rollout]
      properties:
        rollout: {type: integer, minimum: 0, maximum: 100}
    Rollback:
      description: "`rollback` drops the canary, or else returns to the previous stable revision. The secrets stay unless `with_secrets` is true."
      type: object
      additionalProperties: false
      properties:
        rollback: {const: true}
        rollback_to: {type: integer, minimum: 0}
        with_secrets: {type: boolean}
      oneOf: [{required: [rollback]}, {required: [rollback_to]}]
    RolledBack:
      type: object
      additionalProperties: false
      required: [rollback_to]
      properties:
        rollback_to: {type: integer, minimum: 0}
    Route:
      type: object
      additionalProperties: false
      required: [prefix]
      properties:
        prefix: {type: string}
        component: {$ref: "#/components/schemas/Digest"}
        files: {$ref: "#/components/schemas/Digest", description: A listing of static files. The fields below need it.}
        index: {type: string, default: index.html, description: The file that stands for its folder}
        fallback: {type: string, description: The file that answers for those which the listing lacks}
        fallback_status: {enum: [200, 404], default: 200}
        precompressed: {type: boolean, default: false, description: Whether `a.js.br` and `a.js.gz` answer for `a.js`}
        headers: {$ref: "#/components/schemas/Strings"}
        html_handling: {enum: [auto-trailing-slash, force-trailing-slash, drop-trailing-slash, none], description: The one path at which a page is served}
        nearest_fallback: {type: boolean, default: false, description: Whether the fallback is looked for from the path's folder upwards}
        component_first: {type: array, items: {type: string}, description: Patterns of paths that go straight to the component with the same prefix}
        redirects:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [from, to, status]
            properties:
              from: {type: string}
              to: {type: string}
              status: {enum: [200, 301, 302, 303, 307, 308]}
        header_rules:
          type: array
          items:
            type: object
            additionalProperties: false
            properties:
              path: {type: string}
              remove: {type: array, items: {type: string}}
              set: {$ref: "#/components/schemas/Strings"}
      oneOf: [{required: [component]}, {required: [files]}]
    Limits:
      type: object
      additionalProperties: false
      properties:
        memory: {$ref: "#/components/schemas/Size"}
        timeout: {$ref: "#/components/schemas/Duration"}
        cpu: {$ref: "#/components/schemas/Duration"}
        key_retention: {$ref: "#/components/schemas/Duration"}
        outcome: {$ref: "#/components/schemas/Size"}
    Capabilities:
      type: object
      additionalProperties: false
      properties:
        allowed_outbound_hosts: {type: array, items: {type: string}}
        allowed_services: {type: array, items: {$ref: "#/components/schemas/Name"}}
        key_value_stores: {type: array, items: {type: string}}
    Schedule:
      type: object
      additionalProperties: false
      required: [cron, path]
      properties:
        cron: {type: string}
        path: {type: string}
        jitter: {$ref: "#/components/schemas/Duration"}
        grace: {$ref: "#/components/schemas/Duration"}
        attempts: {type: integer, minimum: 1, maximum: 1000, description: "Above 1, a tick that fails becomes a job. Only a revision shows it."}
    Generation:
      description: A deletion has no release. `component` is there if the stable revision has one route.
      type: object
      required: [name, tenant, generation, cause, created_unix_ms, release]
      properties:
        name: {$ref: "#/components/schemas/Name"}
        tenant: {$ref: "#/components/schemas/Name"}
        generation: {type: integer, minimum: 0}
        component: {$ref: "#/components/schemas/Digest"}
        cause: {oneOf: [{enum: [deploy, rollout, delete, hold, lift_hold, secret, restore]}, {$ref: "#/components/schemas/RolledBack"}]}
        created_unix_ms: {type: integer, minimum: 0}
        release: {oneOf: [{$ref: "#/components/schemas/Release"}, {type: "null"}]}
    GenerationPage:
      type: object
      required: [items, next]
      properties:
        items: {type: array, items: {$ref: "#/components/schemas/Generation"}}
        next: {type: [string, "null"]}
    Release:
      type: object
      required: [stable, canary]
      properties:
        stable: {$ref: "#/components/schemas/Revision"}
        canary: {oneOf: [{$ref: "#/components/schemas/Canary"}, {type: "null"}]}
    Canary:
      type: object
      required: [percent, revision]
      properties:
        percent: {type: integer, minimum: 0}
        revision: {$ref: "#/components/schemas/Revision"}
    Revision:
      type: object
      required: [routes, limits, variables, capabilities, schedules, secrets, sticky_header, credential_headers, streaming]
      properties:
        routes: {type: array, items: {$ref: "#/components/schemas/Route"}}
        limits: {$ref: "#/components/schemas/Limits"}
        variables: {$ref: "#/components/schemas/Strings"}
        capabilities: {$ref: "#/components/schemas/Capabilities"}
        schedules: {type: array, items: {$ref: "#/components/schemas/Schedule"}}
        jobs: {oneOf: [{$ref: "#/components/schemas/JobSettings"}, {type: "null"}]}
        secrets: {type: array, items: {type: string}, description: Their names alone}
        sticky_header: {type: [string, "null"]}
        credential_headers: {type: [array, "null"], items: {type: string}, description: Null for the default}
        streaming: {type: boolean, description: Whether bodies flow as they come}
        websockets: {type: boolean, description: Only if the node holds its WebSockets}
    Outcome:
      type: object
      required: [outcome, generation, status, code, detail, headers, body_base64]
      properties:
        outcome: {$ref: "#/components/schemas/OutcomeKind"}
        generation: {type: [integer, "null"]}
        status: {type: integer, minimum: 0}
        code: {type: [string, "null"]}
        detail: {type: [string, "null"]}
        headers: {type: array, items: {type: array, items: {type: string}, minItems: 2, maxItems: 2}}
        body_base64: {type: [string, "null"]}
    CallId: {type: string, pattern: "^[0-9a-f]{16}$"}
    LogLine:
      type: object
      required: [unix_us, node, generation, call_id, activation, trace_id, stream, text]
      properties:
        unix_us: {type: integer, minimum: 0}
        node: {$ref: "#/components/schemas/Name"}
        generation: {type: integer, minimum: 0}
        call_id: {$ref: "#/components/schemas/CallId"}
        activation: {type: integer, minimum: 0}
        trace_id: {type: [string, "null"]}
        stream: {enum: [stdout, stderr, torpor]}
        text: {type: string}
    LogPage:
      description: The nodes that did not answer are in `silent`.
      type: object
      required: [items, gaps, next, more, silent]
      properties:
        items: {type: array, items: {$ref: "#/components/schemas/LogLine"}}
        gaps:
          description: The nodes of which lines may be missing between the earlier page and this one
          type: array
          items: {$ref: "#/components/schemas/Gap"}
        next: {type: string}
        more: {type: boolean, description: "Whether `next` may have further lines already"}
        silent: {type: array, items: {$ref: "#/components/schemas/Name"}}
    JobSettings:
      type: object
      additionalProperties: false
      properties:
        attempts: {type: integer, minimum: 1, maximum: 1000, default: 10}
        concurrency: {type: integer, minimum: 1, maximum: 10000, default: 100}
        public: {type: boolean, default: false, description: Whether any client may send one}
        backoff: {type: string, default: 1s, description: The pause after a first failure}
        backlog: {type: integer, minimum: 1, default: 10000000}
    NewJob:
      type: object
      additionalProperties: false
      properties:
        method: {type: string, default: POST}
        path: {type: string, default: /, description: With any query}
        headers: {$ref: "#/components/schemas/Strings"}
        body: {type: string}
        body_base64: {type: string, description: In place of `body`}
        delay_ms: {type: integer, minimum: 0, maximum: 2592000000}
    AcceptedJob:
      type: object
      required: [id, replayed]
      properties:
        id: {type: string}
        replayed: {type: boolean, description: An earlier request with the same key has made the job}
    JobState: {enum: [waiting, running, done, dead, cancelled]}
    Job:
      type: object
      required: [id, state, method, path, attempts, attempts_max, created_unix_ms, due_unix_ms, ended_unix_ms, last]
      properties:
        id: {type: string}
        state: {$ref: "#/components/schemas/JobState"}
        method: {type: string}
        path: {type: string, description: "Without the query, and cut short"}
        attempts: {type: integer, description: Those that have begun}
        attempts_max: {type: integer}
        created_unix_ms: {type: integer}
        due_unix_ms: {type: integer, description: Of its next or its last attempt}
        ended_unix_ms: {type: [integer, "null"]}
        last:
          type: [object, "null"]
          description: How its last attempt ended, or why that could not begin
          required: [status, code, detail, generation]
          properties:
            status: {type: integer}
            code: {type: [string, "null"], description: Null if the status is the guest's}
            detail: {type: string}
            generation: {type: [integer, "null"]}
        request:
          type: object
          description: Only from `getJob`, until the job is done or cancelled
          required: [path]
          properties:
            path: {type: string}
            body: {type: string}
            body_base64: {type: string, description: For bytes that are not UTF-8}
    JobPage:
      type: object
      required: [items, next, backlog]
      properties:
        items: {type: array, items: {$ref: "#/components/schemas/Job"}}
        next: {type: [string, "null"]}
        backlog:
          type: object
          required: [waiting, due, running, dead, oldest_due_unix_ms]
          properties:
            waiting: {type: integer}
            due: {type: integer, description: Those of them that wait only for their turn}
            running: {type: integer}
            dead: {type: integer}
            oldest_due_unix_ms: {type: [integer, "null"]}
    Gap:
      type: object
      required: [node, cause]
      properties:
        node: {$ref: "#/components/schemas/Name"}
        cause: {enum: [overflow, restart, removed, expired, damaged]}
    ScheduleStatus:
      type: object
      required: [schedule, since, next_tick_unix_ms, fired, missed, rewinds, recent]
      properties:
        schedule: {$ref: "#/components/schemas/Schedule"}
        since: {type: integer, minimum: 0}
        next_tick_unix_ms: {type: integer, minimum: 0}
        fired: {type: integer, minimum: 0}
        missed: {type: integer, minimum: 0}
        rewinds: {type: integer, minimum: 0}
        recent: {type: array, items: {$ref: "#/components/schemas/ScheduleEvent"}}
    KeyPage:
      type: object
      required: [items, next]
      properties:
        items: {type: array, items: {type: string}}
        next: {type: [string, "null"]}
    Entry:
      type: object
      required: [key]
      properties:
        key: {type: string}
        value: {type: string}
        value_base64: {type: string, description: "In place of `value`, for bytes that are not UTF-8"}
        ttl_ms: {type: integer, minimum: 1, description: "Only in a write: the key expires after so long"}
        expires_unix_ms: {type: integer, description: Or at this time}
    Batch:
      type: object
      properties:
        conditions: {type: array, maxItems: 128, items: {$ref: "#/components/schemas/BatchCondition"}}
        writes: {type: array, maxItems: 128, items: {$ref: "#/components/schemas/BatchWrite"}}
    BatchCondition:
      type: object
      description: It has one of `exists`, `value` and `value_base64`
      required: [key]
      properties:
        key: {type: string}
        exists: {type: boolean}
        value: {type: string}
        value_base64: {type: string}
    BatchWrite:
      type: object
      required: [op, key]
      properties:
        op: {type: string, enum: [set, delete, increment, expire]}
        key: {type: string}
        value: {type: string, description: For `set`}
        value_base64: {type: string, description: In place of `value`}
        delta: {type: [integer, string], default: 1, description: For `increment`}
        ttl_ms: {type: integer, minimum: 1, description: The key expires after so long. An increment gives that only to a new counter.}
        expires_unix_ms: {type: integer, description: Or at this time}
    BatchResult:
      type: object
      required: [committed, failed, counters]
      properties:
        committed: {type: boolean}
        failed: {type: array, items: {type: integer}, description: The places of the conditions that do not hold}
        counters: {type: array, items: {type: string}, description: "The sum of each increment, in decimal"}
    Entries:
      type: object
      required: [items]
      properties:
        items: {type: array, maxItems: 128, items: {$ref: "#/components/schemas/Entry"}}
    EntryPage:
      type: object
      required: [items, next]
      properties:
        items: {type: array, items: {$ref: "#/components/schemas/Entry"}}
        next: {type: [string, "null"]}
    SchedulePage:
      type: object
      required: [items, next]
      properties:
        items: {type: array, items: {$ref: "#/components/schemas/ScheduleStatus"}}
        next: {type: [string, "null"]}
    Requests:
      type: object
      required: [items, next, gaps, silent]
      properties:
        items: {type: array, description: Newest first, items: {$ref: "#/components/schemas/RequestRecord"}}
        next: {type: [string, "null"], description: For the calls that ended before these}
        gaps: {type: array, description: What may be missing from the time that this page covers, items: {$ref: "#/components/schemas/Gap"}}
        silent: {type: array, description: Members that did not answer, items: {$ref: "#/components/schemas/Name"}}
    RequestRecord:
      type: object
      required: [id, unix_us, node, origin, caller, trace_id, method, path, status, outcome, code, detail, replayed, generation, revision, canary, total_us, parts]
      properties:
        id: {$ref: "#/components/schemas/CallId"}
        unix_us: {type: integer, minimum: 0}
        node: {$ref: "#/components/schemas/Name"}
        origin: {enum: [client, service, schedule, job]}
        caller: {oneOf: [{$ref: "#/components/schemas/CallId"}, {type: "null"}]}
        trace_id: {type: [string, "null"]}
        method: {type: string}
        path: {type: string}
        status: {type: integer, minimum: 0}
        outcome: {oneOf: [{$ref: "#/components/schemas/OutcomeKind"}, {type: "null"}]}
        code: {type: [string, "null"]}
        detail: {type: [string, "null"]}
        replayed: {type: boolean}
        generation: {type: [integer, "null"]}
        revision: {oneOf: [{$ref: "#/components/schemas/Digest"}, {type: "null"}]}
        canary: {type: boolean}
        total_us: {type: integer, minimum: 0}
        parts: {$ref: "#/components/schemas/TimeParts"}
    TimeParts:
      type: object
      required: [queue_us, wake_us, guest_us, host_us]
      properties:
        queue_us: {type: integer, minimum: 0}
        wake_us: {type: integer, minimum: 0}
        guest_us: {type: integer, minimum: 0}
        host_us: {type: integer, minimum: 0}
    Times:
      type: object
      required: [p50_us, p90_us, p99_us, max_us, mean]
      properties:
        p50_us: {type: integer, minimum: 0}
        p90_us: {type: integer, minimum: 0}
        p99_us: {type: integer, minimum: 0}
        max_us: {type: integer, minimum: 0}
        mean: {$ref: "#/components/schemas/TimeParts"}
    Stats:
      type: object
      required: [calls, failed, times, revisions, silent, partial, at_worst]
      properties:
        calls: {type: integer, minimum: 0}
        failed: {type: integer, minimum: 0, description: With a status of 500 or above}
        times: {oneOf: [{$ref: "#/components/schemas/Times"}, {type: "null"}]}
        revisions: {type: array, description: Newest first, items: {$ref: "#/components/schemas/RevisionStats"}}
        silent: {type: array, description: Members that did not answer, items: {$ref: "#/components/schemas/Name"}}
        partial: {type: boolean, description: Some calls may be missing}
        at_worst:
          description: With each call that was given up, or lost with no word of its revision, as failed and slow. Null if there is none.
          type: [object, "null"]
          required: [calls, failed, times]
          properties:
            calls: {type: integer, minimum: 0}
            failed: {type: integer, minimum: 0}
            times: {$ref: "#/components/schemas/Times"}
    RevisionStats:
      type: object
      required: [generation, revision, canary, calls, failed, times, statuses]
      properties:
        generation: {type: [integer, "null"]}
        revision: {oneOf: [{$ref: "#/components/schemas/Digest"}, {type: "null"}]}
        canary: {type: boolean}
        calls: {type: integer, minimum: 0}
        failed: {type: integer, minimum: 0, description: With a status of 500 or above}
        times: {oneOf: [{$ref: "#/components/schemas/Times"}, {type: "null"}]}
        statuses: {type: array, description: Lowest first, items: {$ref: "#/components/schemas/StatusStats"}}
    StatusStats:
      type: object
      required: [status, code, calls, failed, times]
      properties:
        status: {type: integer, minimum: 0}
        code: {type: [string, "null"]}
        calls: {type: integer, minimum: 0}
        failed: {type: integer, minimum: 0, description: With a status of 500 or above}
        times: {oneOf: [{$ref: "#/components/schemas/Times"}, {type: "null"}]}
    Activity:
      type: object
      required: [points, silent, nodes, busiest, failing_tenants, failing_services]
      properties:
        points: {type: array, description: Oldest first, items: {$ref: "#/components/schemas/ActivityPoint"}}
        silent: {type: array, description: Members that did not answer, items: {$ref: "#/components/schemas/Name"}}
        nodes: {type: array, description: Empty for a tenant, items: {$ref: "#/components/schemas/NodeActivity"}}
        busiest: {type: array, description: Empty for a tenant, items: {$ref: "#/components/schemas/TenantActivity"}}
        failing_tenants: {type: array, description: Empty for a tenant, items: {$ref: "#/components/schemas/FailingTenant"}}
        failing_services: {type: array, items: {$ref: "#/components/schemas/FailingService"}}
    FailingTenant:
      type: object
      required: [tenant, failed]
      properties:
        tenant: {$ref: "#/components/schemas/Name"}
        failed: {type: integer, minimum: 0}
        unserved: {type: integer, minimum: 1, description: Given up or turned down with a 4xx}
    FailingService:
      type: object
      required: [tenant, service, failed]
      properties:
        tenant: {$ref: "#/components/schemas/Name"}
        service: {$ref: "#/components/schemas/Name"}
        failed: {type: integer, minimum: 0}
        unserved: {type: integer, minimum: 1, description: Given up or turned down with a 4xx}
    ActivityPoint:
      type: object
      required: [unix_ms, calls, problems, guest_errors, hang_ups, total, warm, wake, partial]
      properties:
        unix_ms: {type: integer, minimum: 0, description: When its step began}
        calls: {type: integer, minimum: 0}
        problems: {type: object, description: Calls by their code, additionalProperties: {type: integer, minimum: 1}}
        guest_errors: {type: integer, minimum: 0}
        hang_ups: {type: integer, minimum: 0}
        total: {oneOf: [{$ref: "#/components/schemas/Latency"}, {type: "null"}]}
        warm: {oneOf: [{$ref: "#/components/schemas/Latency"}, {type: "null"}]}
        wake: {oneOf: [{$ref: "#/components/schemas/Latency"}, {type: "null"}]}
        partial: {type: boolean, description: Some calls may be missing}
    Latency:
      type: object
      required: [calls, p50_us, p99_us]
      properties:
        calls: {type: integer, minimum: 1}
        p50_us: {type: integer, minimum: 0}
        p99_us: {type: integer, minimum: 0}
    NodeActivity:
      type: object
      required: [name, cells, queued_calls, wanted_components, uptime_seconds, calls]
      properties:
        name: {$ref: "#/components/schemas/Name"}
        cells: {type: object, required: [total, busy], properties: {total: {type: integer}, busy: {type: integer}}}
        queued_calls: {type: integer, minimum: 0}
        wanted_components: {type: integer, minimum: 0}
        uptime_seconds: {type: integer, minimum: 0}
        calls: {type: integer, minimum: 0, description: In the last minute}
    TenantActivity:
      description: Of the last minute
      type: object
      required: [tenant, calls, problems, succeeded]
      properties:
        succeeded: {type: integer, minimum: 0}
        tenant: {$ref: "#/components/schemas/Name"}
        calls: {type: integer, minimum: 0}
        problems: {type: integer, minimum: 0}
    ScheduleEvent:
      description: It has exactly one of these.
      type: object
      properties:
        fired: {$ref: "#/components/schemas/Firing"}
        missed: {$ref: "#/components/schemas/Missed"}
        rewound: {type: object, required: [to_unix_ms], properties: {to_unix_ms: {type: integer, minimum: 0}}}
    Firing:
      type: object
      required: [tick_unix_ms, due_unix_ms, outcome, status, problem, generation, refusals, timing]
      properties:
        tick_unix_ms: {type: integer, minimum: 0}
        due_unix_ms: {type: integer, minimum: 0}
        outcome: {$ref: "#/components/schemas/OutcomeKind"}
        status: {type: integer, minimum: 0}
        problem: {oneOf: [{$ref: "#/components/schemas/Problem"}, {type: "null"}]}
        generation: {type: [integer, "null"]}
        refusals: {type: integer, minimum: 0}
        timing: {oneOf: [{$ref: "#/components/schemas/FiringTiming"}, {type: "null"}]}
    FiringTiming:
      type: object
      required: [late_us, wake_us, run_us, overhead_us]
      properties:
        late_us: {type: integer, minimum: 0}
        wake_us: {type: [integer, "null"]}
        run_us: {type: integer, minimum: 0}
        overhead_us: {type: integer, minimum: 0}
    Missed:
      type: object
      required: [count, first_unix_ms, last_unix_ms, cause]
      properties:
        count: {type: integer, minimum: 0}
        first_unix_ms: {type: integer, minimum: 0}
        last_unix_ms: {type: integer, minimum: 0}
        cause: {enum: [too_late, clock_set_back, restored]}
