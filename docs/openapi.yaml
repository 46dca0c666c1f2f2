openapi: 3.1.0
info:
  title: Lemark gateway
  version: "1"
  description: >-
    The HTTP API of `lemark gateway`, which acts for one member. The gateway verifies every receipt before it
    answers. An unknown field or query parameter is an error.
servers:
  - url: http://127.0.0.1:8480
security:
  - token: []
paths:
  /v1/transfers:
    post:
      operationId: submitTransfers
      summary: Submit up to 10,000 transfers, and wait until each is final or open
      description: >-
        Nothing is sent if any transfer is malformed. Status 200 does not mean paid: read each `outcome`.
        Repeating a request never pays twice. On an upgraded ledger, pacs.008 and pacs.009 get 503
        until the member has run `lemark import-payments`.
      parameters:
        - $ref: "#/components/parameters/receipt"
        - name: confirm_new
          in: query
          description: The comma-separated references of ISO 20022 transactions that got AM05 but are separate payments
          schema: {type: string}
        - {name: mode, in: query, description: Like the next two only for a payment file, schema: {enum: [immediate, queue]}}
        - $ref: "#/components/parameters/priority"
        - $ref: "#/components/parameters/expiresAt"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              oneOf:
                - $ref: "#/components/schemas/Transfer"
                - {type: array, minItems: 1, maxItems: 10000, items: {$ref: "#/components/schemas/Transfer"}}
          application/xml:
            schema: {type: string, description: pacs.008 or pacs.009}
          text/csv:
            schema: {type: string, description: The CSV format of `lemark submit`}
      responses:
        "200":
          description: One answer per transfer, in the order and the format of the request
          content: &answers
            application/json:
              schema:
                oneOf:
                  - $ref: "#/components/schemas/Answer"
                  - {type: array, items: {$ref: "#/components/schemas/Answer"}}
            application/xml:
              schema: {type: string, description: pacs.002.001.10}
            text/csv:
              schema: {type: string}
        "202":
          description: The same, if a payment is open. It has neither settled nor been rejected
          content: *answers
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: findTransfer
      summary: Read the status of one of the member's transfers
      parameters:
        - $ref: "#/components/parameters/referenceQuery"
        - $ref: "#/components/parameters/createdAt"
        - $ref: "#/components/parameters/minCommitIndex"
        - $ref: "#/components/parameters/receipt"
      responses:
        "200":
          description: The status. Only `committed` and `expired` are final
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Answer"}
        default: {$ref: "#/components/responses/Error"}
  /v1/receipts:
    get:
      operationId: findReceipt
      summary: Download the receipt of one of the member's transfers
      parameters:
        - $ref: "#/components/parameters/referenceQuery"
        - $ref: "#/components/parameters/createdAt"
        - $ref: "#/components/parameters/minCommitIndex"
      responses:
        "200":
          description: A C2SP tlog-proof file
          content:
            text/plain:
              schema: {type: string}
        "202":
          description: The same for the opening event of an open payment, which proves no settlement
          content:
            text/plain:
              schema: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/transfers/{reference}:
    get:
      operationId: getTransfer
      summary: Read the status of one of the member's transfers
      description: >-
        The reference of an ISO 20022 resend has the status of its original if it was answered as a replay,
        and `unknown` if it was refused.
      parameters:
        - $ref: "#/components/parameters/reference"
        - $ref: "#/components/parameters/createdAt"
        - $ref: "#/components/parameters/minCommitIndex"
        - $ref: "#/components/parameters/receipt"
      responses:
        "200":
          description: The status. Only `committed` and `expired` are final
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Answer"}
        default: {$ref: "#/components/responses/Error"}
  /v1/receipts/{reference}:
    get:
      operationId: getReceipt
      summary: Download the receipt of one of the member's transfers
      parameters:
        - $ref: "#/components/parameters/reference"
        - $ref: "#/components/parameters/createdAt"
        - $ref: "#/components/parameters/minCommitIndex"
      responses:
        "200":
          description: A C2SP tlog-proof file
          content:
            text/plain:
              schema: {type: string}
        "202":
          description: The same for the opening event of an open payment, which proves no settlement
          content:
            text/plain:
              schema: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/transactions/{transaction_id}:
    get:
      operationId: getTransaction
      summary: Read the status of an entry that the member is party to
      parameters:
        - $ref: "#/components/parameters/transactionId"
        - $ref: "#/components/parameters/minCommitIndex"
        - $ref: "#/components/parameters/receipt"
      responses:
        "200":
          description: The status. Only `committed` and `invalid` are final
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Answer"}
        default: {$ref: "#/components/responses/Error"}
  /v1/transactions/{transaction_id}/payload:
    get:
      operationId: getPayload
      summary: Download the payload of a transfer, such as the pacs.008 of an incoming payment
      parameters:
        - $ref: "#/components/parameters/transactionId"
        - name: allow_mismatch
          in: query
          description: Without it, a payment message that contradicts its transfer gets 409 with the code payload_mismatch
          schema: {type: boolean, default: false}
      responses:
        "200":
          description: The bytes that the submitting member signed
          content:
            application/octet-stream: {}
        default: {$ref: "#/components/responses/Error"}
  /v1/balances/{currency}:
    get:
      operationId: getBalance
      summary: Read a committed balance
      parameters:
        - {name: currency, in: path, required: true, schema: {type: string, examples: [EUR]}}
        - {name: account, in: query, description: Defaults to the settlement account, schema: {type: string}}
        - $ref: "#/components/parameters/minCommitIndex"
      responses:
        "200":
          description: A balance that includes every transfer receipted before the request
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Balance"}
        default: {$ref: "#/components/responses/Error"}
  /v1/incoming-payments:
    get:
      operationId: listIncomingPayments
      summary: Read one page of the settled payments from other members, in ledger order
      parameters:
        - &cursor
          name: cursor
          in: query
          description: A `next_cursor`, the `cursor` of a payment, 0 for the start, or `now`
          schema: {type: string, default: "0", pattern: "^([0-9]+|now)$"}
        - &limit {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 2048, default: 1000}}
        - &wait
          name: wait
          in: query
          description: Holds the request for up to a second while the member has no new entry. `cursor=now` returns at once
          schema: {type: boolean, default: false}
        - $ref: "#/components/parameters/receipt"
      responses: &page
        "200":
          description: A page, which can be empty even if `is_at_end` is false
          content:
            application/json:
              schema:
                type: object
                required: [payments, next_cursor, is_at_end]
                additionalProperties: false
                properties:
                  payments: {type: array, items: {$ref: "#/components/schemas/Answer"}}
                  next_cursor: {type: integer, format: int64}
                  is_at_end: {type: boolean}
        default: {$ref: "#/components/responses/Error"}
  /v1/outgoing-payments:
    get:
      operationId: listOutgoingPayments
      summary: Read one page of the member's settled and rejected transfers, in ledger order
      parameters:
        - *cursor
        - *limit
        - *wait
        - $ref: "#/components/parameters/receipt"
        - name: events
          in: query
          description: Adds the opening events of its payments, and its commands
          schema: {type: boolean, default: false}
      responses: *page
  /v1/open-payments:
    get:
      operationId: listOpenPayments
      summary: Read one page of the member's payments that wait in the queue, in index order
      parameters:
        - {name: after_index, in: query, description: That of the previous page's last payment, schema: {type: integer}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1024, default: 1000}}
        - $ref: "#/components/parameters/minCommitIndex"
      responses:
        "200":
          description: A page
          content:
            application/json:
              schema:
                type: object
                required: [payments, has_more]
                additionalProperties: false
                properties:
                  payments: {type: array, items: {$ref: "#/components/schemas/OpenPayment"}}
                  has_more: {type: boolean}
                  pause_id: {type: string, description: Present while a disaster recovery has paused the payments}
        default: {$ref: "#/components/responses/Error"}
  /v1/open-payments/cancel:
    post:
      operationId: cancelPayment
      summary: Cancel an open payment. If it has settled or ended otherwise, the status is 409
      parameters:
        - $ref: "#/components/parameters/referenceQuery"
        - $ref: "#/components/parameters/createdAt"
        - $ref: "#/components/parameters/receipt"
      responses:
        "200":
          description: The payment, which has ended with DS02
          content: &answer
            application/json:
              schema: {$ref: "#/components/schemas/Answer"}
        "202":
          description: The payment, which is `cancelling` and can no longer settle
          content: *answer
        default: {$ref: "#/components/responses/Error"}
  /v1/open-payments/amend:
    post:
      operationId: amendPayment
      summary: Change the priority, the expiry or both. If the ledger rejects that, the status is 409
      parameters:
        - $ref: "#/components/parameters/referenceQuery"
        - $ref: "#/components/parameters/createdAt"
        - $ref: "#/components/parameters/priority"
        - $ref: "#/components/parameters/expiresAt"
        - $ref: "#/components/parameters/receipt"
      responses: &command
        "200":
          description: The command, with the outcome `applied`
          content: *answer
        default: {$ref: "#/components/responses/Error"}
  /v1/open-payments/resume:
    post:
      operationId: resumePayments
      summary: Let open payments settle again after a disaster recovery. Without that pause, the status is 409
      parameters:
        - {name: pause_id, in: query, required: true, description: From the list that you have checked, schema: {type: string}}
        - $ref: "#/components/parameters/receipt"
      responses: *command
  /healthz:
    get:
      operationId: getHealth
      summary: 200 if a majority of the replicas answered in the last 5 s and the member is not suspended, or else 503
      security: []
      responses:
        "200":
          description: Healthy
          content:
            text/plain:
              schema: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      operationId: getMetrics
      summary: Prometheus metrics. A request from a loopback address needs no token
      responses:
        "200":
          description: The text exposition format
          content:
            text/plain:
              schema: {type: string}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: 'A token of the token file, with the scope submit for POST, or read for GET'}
  parameters:
    reference: {name: reference, in: path, required: true, schema: {type: string, maxLength: 64}}
    referenceQuery:
      name: reference
      in: query
      required: true
      description: Unlike a path, it passes a proxy unchanged. Write a space as %20
      schema: {type: string, maxLength: 64}
    transactionId: {name: transaction_id, in: path, required: true, schema: {type: string, examples: ["2.1045"]}}
    createdAt:
      name: created_at
      in: query
      description: Narrows the search of history, and permits the status `expired`
      schema: {type: string, format: date-time}
    priority: {name: priority, in: query, schema: {$ref: "#/components/schemas/Priority"}}
    expiresAt: {name: expires_at, in: query, schema: {type: string, format: date-time}}
    minCommitIndex:
      name: min_commit_index
      in: query
      description: The `index` of a receipt from another gateway. The answer is no older, even if a replica lies
      schema: {type: integer, minimum: 0, default: 0}
    receipt:
      name: receipt
      in: query
      description: Adds the receipt to each committed JSON answer
      schema: {type: boolean, default: false}
  responses:
    Error:
      description: >-
        400 malformed, 401 wrong token, 403 another member's data or a missing scope, 404 not found, 405 wrong method, 409 a cursor that
        a disaster recovery revoked or a command that was not applied, 413 body over 16 MiB,
        415 wrong Content-Type, 429 overloaded, 503 no answer within the timeout. Repeat the request
        unchanged after 429 or 503.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Error"}
  schemas:
    Priority: {enum: [urgent, high, normal]}
    PaymentState: {enum: [queued, paused, cancelling]}
    OpenPayment:
      type: object
      additionalProperties: false
      properties:
        index: {type: integer, description: Of its opening event}
        payment_state: {$ref: "#/components/schemas/PaymentState"}
        reference: {type: string}
        created_at: {type: string, format: date-time}
        debtor_account: {type: string}
        creditor_account: {type: string}
        amount: {type: string}
        amount_minor: {type: integer, format: int64}
        currency: {type: string}
        priority: {$ref: "#/components/schemas/Priority"}
        position: {type: integer, description: The lowest of an account and a priority is first}
        expires_at: {type: string, format: date-time}
    Transfer:
      type: object
      required: [reference, creditor_account, amount, currency]
      additionalProperties: false
      properties:
        reference:
          type: string
          description: >-
            1 to 64 printable ASCII characters. Executes at most once per member. Surrounding white space is ignored,
            and so is the letter case of a UUID
        created_at:
          type: string
          format: date-time
          description: >-
            Defaults to the time of the reference's latest use, or else to now. Required if that
            use precedes the duplicate window
        debtor_account: {type: string, description: Defaults to the settlement account}
        creditor_account: {type: string, examples: [bank02]}
        amount: {type: [string, number], description: A decimal that is read exactly, examples: ["12.50"]}
        currency: {type: string, examples: [EUR]}
        payload: {type: string, description: "At most 61,440 bytes as UTF-8"}
        mode: {enum: [immediate, queue], default: immediate, description: The next two require `queue`}
        priority: {$ref: "#/components/schemas/Priority", default: normal}
        expires_at: {type: string, format: date-time, description: Defaults to 24 hours after its entry}
    Answer:
      type: object
      description: A committed answer has the fields of its ledger entry, and an open payment those of its opening event
      required: [status]
      additionalProperties: false
      properties:
        status:
          enum: [unknown, pending, committed, invalid, expired, refused]
          description: >-
            `refused` answers an element of an array that would get status 400 by itself, or whose array is not sent
            because of another element. It has moved no money, and has a `reason`
        is_replay:
          type: boolean
          description: Of a submission. An earlier request has executed the transfer, and this one has moved no money
        outcome: {enum: [settled, rejected, open, applied], description: Only `settled` has moved money}
        payment_state:
          $ref: "#/components/schemas/PaymentState"
          description: The current state with the status `pending`. A `committed` opening event always has `queued`
        payment_index: {type: integer, description: Of the opening event that a command has changed}
        reason_code: {type: string, description: ISO 20022, examples: [AM04]}
        reason: {type: string}
        original_index: {type: integer, description: For AM05}
        transaction_id: {type: string}
        index: {type: integer}
        cursor: {type: integer, format: int64, description: Resumes a feed after this payment}
        kind: {type: string}
        ledger_time: {type: string, format: date-time}
        operation: {enum: [transfer, open_account, close_statement, cancel_payment, amend_payment, resume_payments]}
        member: {type: string}
        reference: {type: string}
        created_at: {type: string, format: date-time}
        debtor_account: {type: string}
        creditor_account: {type: string}
        amount: {type: string}
        amount_minor: {type: integer, format: int64}
        currency: {type: string}
        debtor_sequence: {type: integer}
        creditor_sequence: {type: integer}
        balance_minor: {type: integer, format: int64, description: For close_statement}
        payload_sha256: {type: string}
        receipt: {type: string, description: A C2SP tlog-proof file}
    Balance:
      type: object
      required: [account, currency, balance, balance_minor, debit_cap_minor, sequence, commit_index]
      additionalProperties: false
      properties:
        account: {type: string}
        currency: {type: string}
        balance: {type: string}
        balance_minor: {type: integer, format: int64}
        debit_cap_minor: {type: integer, format: int64}
        sequence: {type: integer, description: The number of settled transfers of the account}
        commit_index: {type: integer}
    Error:
      type: object
      required: [error]
      properties:
        error:
          type: object
          required: [code, message]
          properties:
            code: {type: string, examples: [invalid_argument]}
            message: {type: string}
            entry: {$ref: "#/components/schemas/Answer", description: With the code not_applied}
            first_revoked_index: {type: integer, format: int64, description: With the code revoked_cursor}
            resume_cursor: {type: integer, format: int64, description: With the code revoked_cursor}
