# The parts of the OpenAPI document that cannot be derived from code.
document:
  openapi: 3.1.0
  info:
    title: Freezeframe
    description: Submits, observes and debugs workflow runs. Protobuf bodies are messages of the protocol module.
  components:
    securitySchemes:
      token: {type: http, scheme: bearer, description: Each operation names the lowest role that may use it.}
    responses:
      Error:
        description: >-
          A refusal or failure. A follower answers 307 with the leader's URL in Location, or 503 if
          there is no leader. A stale epoch is 409 with the current epoch.

# A query parameter is a JSON Schema, of type string unless stated, plus "required: true" if it is.
# A request or reply is a record under dev.freezeframe.api, or an OpenAPI content map.
operations:
  POST /v1/runs:
    id: submitRun
    summary: Verifies a workflow plan and starts a run.
    query:
      paused: {type: boolean, default: false}
      on_failure: {enum: [stop, continue, hold, freeze], default: stop}
      open: {type: boolean, default: false, description: Tasks can be appended until the run is closed. The plan may have none.}
      idle_timeout_ms: {type: integer, default: 3600000, description: An open run is cancelled after running for this long with nothing to execute.}
      idempotency_key: {description: A second submission by this user with the same key returns the first run.}
      no_cache: {type: boolean, default: false, description: Neither use the action cache nor add to it.}
      priority: {enum: [low, normal, high], default: normal}
      co_owner: {description: Another user who may cancel and delete the run. Repeatable.}
      sources: {description: The ID of the upload that holds the plan's sources.}
    request:
      application/x-protobuf: {schema: {description: A WorkflowPlan.}}
      application/gzip: {schema: {description: A WorkflowPlan in one gzip member.}}
    reply: run.RunStatus
  POST /v1/runs/{run}/tasks:
    id: appendTask
    summary: Adds a task to an open run. A repetition returns the same index.
    query:
      sources: {description: The ID of the upload that holds the task's sources.}
    request:
      application/x-protobuf: {schema: {description: A WorkflowPlan with one task and no settings.}}
      application/gzip: {schema: {description: The same in one gzip member.}}
    reply: run.AppendedTask
  POST /v1/runs/{run}/close:
    id: closeRun
    summary: Lets an open run finish.
    query:
      expected_task_count: {type: integer, description: The request is refused unless the run has this many tasks.}
    reply: run.RunStatus
  POST /v1/runs/{run}/actions:
    id: appendAction
    summary: Appends a task to a remote build, with a suffix if its name is in use.
    query:
      sources: {description: The ID of the upload that holds the task's sources.}
    request: {application/x-protobuf: {schema: {description: A TaskPlan with a random append_fingerprint.}}}
    reply: run.AppendedTask
  POST /v1/runs/{run}/action-lookup:
    id: lookUpAction
    summary: Appends a task to a remote build if a retained run has its result.
    request: {application/x-protobuf: {schema: {description: An ActionLookup.}}}
    reply: {application/x-protobuf: {schema: {description: An ActionLookupReply.}}}
  POST /v1/runs/{run}/action-results:
    id: awaitActionResults
    summary: Waits for further results of a remote build, and restarts its idle timeout.
    query:
      timeout_ms: {type: integer, default: 0}
    request: {application/x-protobuf: {schema: {description: A ResultCursor.}}}
    reply: {application/x-protobuf: {schema: {description: A ResultPage.}}}
  POST /v1/blobs/stage:
    id: stageBlobs
    summary: Plans an upload, whose workers first fetch the blobs that are outputs of remote builds.
    query:
      key: {required: true, description: Uploads with the same key go to the same workers.}
    request: {application/x-protobuf: {schema: {description: A DigestList.}}}
    reply: {application/x-protobuf: {schema: {description: An UploadPlan.}}}
  POST /v1/blobs/locate:
    id: locateBlob
    summary: Names the workers that hold an output of a remote build.
    request: {application/x-protobuf: {schema: {description: A Digest.}}}
    reply: {application/x-protobuf: {schema: {description: A WorkerIdList.}}}
  POST /v1/bulk/blob:
    id: downloadBlob
    summary: Streams one blob from a worker. Any replica serves it.
    query:
      worker: {required: true}
    request: {application/x-protobuf: {schema: {description: A Digest.}}}
    reply: {application/x-protobuf: {schema: {description: The content.}}}
  POST /v1/runs/{run}/plan:
    id: revisePlan
    summary: Merges the plan of a regenerated manifest into a Ninja build, after a restart.
    query:
      scan_epoch: {type: integer, description: The files were scanned in or after this epoch. A later restart refuses the plan.}
      no_cache: {type: boolean, default: false}
      sources: {description: The ID of the upload that holds the plan's sources.}
    request:
      application/gzip: {schema: {description: A WorkflowPlan in one gzip member.}}
    reply: run.RunStatus
  GET /v1/runs:
    id: listRuns
    summary: Lists the runs in order of submission.
    query:
      idempotency_key: {description: Lists only the run that this user has submitted with the key.}
    reply: run.RunList
  GET /v1/runs/{run}:
    id: getStatus
    summary: Returns a run's status.
    reply: run.RunStatus
  DELETE /v1/runs/{run}:
    id: deleteRun
    summary: Deletes a finished run.
    reply: {application/json: {schema: {type: object, properties: {deleted: {type: string}}}}}
  POST /v1/runs/{run}/cancel:
    id: cancelRun
    summary: Cancels a run, unless it has finished.
    request: command.EpochCondition
    reply: run.RunStatus
  GET /v1/runs/{run}/wait:
    id: waitForRun
    summary: Returns the status once the condition holds, the run has finished or the timeout has passed.
    query:
      for: {enum: [frozen, finished], default: finished}
      timeout_ms: {type: integer, default: 30000}
    reply: run.RunStatus
  GET /v1/runs/{run}/events:
    id: streamEvents
    summary: Streams each new epoch and the status as server-sent events.
    query:
      after_epoch: {type: integer, description: Resumes a stream. The header Last-Event-ID takes precedence.}
    reply:
      text/event-stream:
        schema: {type: string, description: The data of an epoch event is a HistoryEntry and that of a status event a RunStatus.}
  GET /v1/runs/{run}/history:
    id: getHistory
    summary: Lists the epochs with command, user, time and reason.
    query:
      after_epoch: {type: integer, default: 0}
    reply: run.RunHistory
  GET /v1/runs/{run}/profile:
    id: getProfile
    summary: Returns the critical path and the time spent in queues, on inputs, executing and saving.
    query:
      timeline: {type: boolean, default: false, description: Includes the times of every attempt.}
    reply: profile.RunProfile
  GET /v1/runs/{run}/machine-profile:
    id: getMachineProfile
    summary: Returns when the machines finished each phase, what they spent their time on, and why the last ones were last.
    reply: profile.MachineProfile
  GET /v1/runs/{run}/trace:
    id: getTrace
    summary: Streams the profile in Chrome's trace event format, which Perfetto opens.
    reply: {application/json: {schema: {type: object, properties: {traceEvents: {type: array, items: {type: object}}}}}}

  POST /v1/runs/{run}/pause:
    id: pauseRun
    summary: Pauses a run, and replies once it is frozen or the timeout has passed.
    request: command.CommandRequest
    reply: run.RunStatus
  POST /v1/runs/{run}/resume:
    id: resumeRun
    summary: Resumes a run.
    request: command.CommandRequest
    reply: run.RunStatus
  POST /v1/runs/{run}/restart:
    id: restartTask
    summary: Supersedes a task's attempt and everything that consumed it, or previews that.
    request: command.CommandRequest
    reply: run.RunStatus
  POST /v1/runs/{run}/step:
    id: stepTask
    summary: Runs one task of a frozen run to its next stop.
    request: command.CommandRequest
    reply: run.RunStatus
  POST /v1/runs/{run}/breakpoints:
    id: setBreakpoint
    summary: Sets a breakpoint, and replies once the workers have installed it or the timeout has passed.
    request: breakpoint.BreakpointRequest
    reply: breakpoint.BreakpointResult
  GET /v1/runs/{run}/breakpoints:
    id: listBreakpoints
    summary: Lists a run's breakpoints.
    reply: breakpoint.BreakpointList
  DELETE /v1/runs/{run}/breakpoints/{id}:
    id: deleteBreakpoint
    summary: Deletes a breakpoint and lists the remaining ones.
    query:
      command_id: {description: A repeated ID takes effect once. It is refused for another breakpoint.}
    reply: breakpoint.BreakpointList

  GET /v1/runs/{run}/tasks:
    id: listTasks
    summary: Lists tasks and what they are waiting on.
    query:
      state: {enum: [pending, running, frozen, succeeded, failed, lost]}
      glob: {description: "* matches any text and ? any character."}
      waiting_on: {description: A value of the field waiting_on of TaskInfo.}
      sort: {enum: [index, name, elapsed], default: index}
      offset: {type: integer, default: 0}
      limit: {type: integer}
    reply: task.TaskList
  GET /v1/runs/{run}/neighbors:
    id: getNeighbors
    summary: Lists a task's dependencies, dependents, senders and receivers.
    query:
      task: {required: true}
      offset: {type: integer, default: 0, description: Applies to each of the four lists.}
      limit: {type: integer, default: 200}
    reply: task.TaskNeighbors
  GET /v1/runs/{run}/explain:
    id: explainTask
    summary: Says why a task executed or was reused.
    query:
      task: {required: true}
    reply: task.TaskExplanation
  GET /v1/runs/{run}/task-map:
    id: getTaskMap
    summary: >-
      Returns one character for each task: p pending, r running, z frozen, s succeeded, f failed,
      m missing, b at a breakpoint.
    query:
      names: {type: boolean, default: false, description: Includes the task IDs.}
    reply: task.TaskMap
  GET /v1/runs/{run}/inspect:
    id: inspectTask
    summary: Returns a task's command, files, processes and variables.
    query:
      task: {required: true}
    reply: inspection.TaskInspection
  GET /v1/runs/{run}/channels:
    id: listChannels
    summary: Lists channel counters.
    query:
      task: {description: Selects the channels from and to one task.}
    reply: inspection.ChannelList
  GET /v1/runs/{run}/messages:
    id: listMessages
    summary: Returns one page of the messages in flight on a channel.
    query:
      sender: {required: true}
      receiver: {required: true}
      after: {type: integer, default: 0, description: A sequence number.}
      limit: {type: integer, default: 1000}
      epoch: {type: integer, description: The epoch of the previous page.}
    reply: inspection.MessagePage
  GET /v1/runs/{run}/snapshot:
    id: getSnapshot
    summary: Streams the whole cut.
    reply:
      application/json:
        schema:
          type: object
          properties:
            epoch: {type: integer}
            complete: {type: boolean}
            tasks: {type: array, items: {$ref: "#/components/schemas/TaskInspection"}}
            channels:
              type: array
              items:
                allOf: [{$ref: "#/components/schemas/ChannelInfo"}]
                properties:
                  messages: {type: array, items: {$ref: "#/components/schemas/MessageInfo"}}
            unavailable: {type: array, items: {$ref: "#/components/schemas/UnavailablePart"}}
  GET /v1/runs/{run}/logs:
    id: readLog
    summary: Returns one page of an attempt's output.
    query:
      task: {required: true}
      attempt: {type: integer, description: The current one by default.}
      offset: {type: integer, default: 0, description: In bytes. A negative offset counts from the end.}
    reply: storage.LogPage
  GET /v1/runs/{run}/log-matches:
    id: searchLogs
    summary: Searches the logs of the tasks' current attempts, on the workers that hold them.
    query:
      pattern: {required: true, description: A regular expression in RE2 syntax.}
      glob: {description: Selects the tasks. All by default.}
      limit: {type: integer, default: 200, description: The most lines to return. Further matches are counted.}
    reply: storage.LogMatches
  GET /v1/runs/{run}/backtrace:
    id: getBacktrace
    summary: Returns the stack of every thread of a frozen task.
    query:
      task: {required: true}
    reply: task.Backtrace
  GET /v1/runs/{run}/diff:
    id: compareAttempts
    summary: Compares an attempt with an earlier one, or with one of the same task in another run.
    query:
      task: {required: true}
      attempt: {type: integer, description: By default the last one that has started.}
      base_run: {description: By default this run.}
      base_attempt: {type: integer, description: 'By default the one before or, in another run, the last one.'}
    reply: task.AttemptDiff
  GET /v1/runs/{run}/reproduction:
    id: downloadReproduction
    summary: Streams the command and the input files of a task, and fails if a restart supersedes one of them meanwhile.
    query:
      task: {required: true}
    reply: {application/x-protobuf: {schema: {description: A length-delimited Reproduction and then DownloadFrame messages.}}}
  GET /v1/runs/{run}/merged-backtrace:
    id: getMergedBacktrace
    summary: Merges the stacks of a paused run's live tasks, and names those that could not be read.
    query:
      glob: {description: Selects the tasks. All by default.}
      timeout_ms: {type: integer, default: 60000, description: Tasks that are not read by then are named.}
      backtraces: {type: boolean, default: false, description: Adds the unmerged stacks.}
      gdb: {type: boolean, default: false, description: Uses gdb. That is slower and adds arguments and lines.}
    reply: task.MergedBacktrace
  POST /v1/runs/{run}/exec:
    id: executeCommand
    summary: Runs a command in a task's sandbox. The request and the reply stream at the same time.
    query:
      task: {required: true}
      argument: {type: array, items: {type: string}, description: The command line.}
      terminal: {description: The value of TERM. Allocates a terminal.}
      rows: {type: integer}
      columns: {type: integer}
    request: &exec-frames
      application/octet-stream:
        schema:
          description: >-
            Frames of a type byte (0 standard input, 1 standard output, 2 standard error, 3 exit,
            4 resize), a 16-bit length and a payload.
    reply: *exec-frames
  POST /v1/runs/{run}/gdb:
    id: debugTask
    summary: Steps a frozen task under the control of a gdb in its sandbox, until that gdb exits.
    query:
      task: {required: true}
      pid: {type: integer, description: A process that inspect lists.}
      expected_epoch: {type: integer}
      argument: {type: array, items: {type: string}, description: Further arguments of gdb.}
      terminal: {description: The value of TERM. Allocates a terminal.}
      rows: {type: integer}
      columns: {type: integer}
    request: *exec-frames
    reply: *exec-frames

  POST /v1/uploads/plan:
    id: planUpload
    summary: Chooses the workers for an upload and names the blobs that they lack.
    query:
      key: {required: true, description: Uploads with the same key go to the same workers.}
    request: {application/x-protobuf: {schema: {description: A DigestList.}}}
    reply: {application/x-protobuf: {schema: {description: An UploadPlan.}}}
  POST /v1/uploads:
    id: uploadSources
    summary: Sends source files to the workers of an upload plan.
    query:
      worker: {required: true, type: array, items: {type: string}}
      edge_count: {type: integer, minimum: 0, description: How many Ninja edges are going to mount the uploaded directories.}
    request: {application/x-protobuf: {schema: {description: Length-delimited PutFrame messages.}}}
    reply: storage.UploadResult
  GET /v1/runs/{run}/artifacts:
    id: listArtifacts
    summary: Lists the saved outputs of current attempts.
    reply: run.ArtifactList
  POST /v1/runs/{run}/build-results:
    id: downloadBuildResults
    summary: Streams the results of a Ninja build that the client lacks, with their files.
    request: {application/x-protobuf: {schema: {description: A BuildResultRequest.}}}
    reply: {application/x-protobuf: {schema: {description: Length-delimited DownloadFrame messages.}}}
  POST /v1/runs/{run}/download:
    id: downloadOutputs
    summary: Streams outputs, and fails if a restart supersedes one of them meanwhile.
    query:
      client_verifies:
        type: boolean
        default: false
        description: The client compares each file with its digest, and after a mismatch repeats the request without this parameter.
      defers_large_files:
        type: boolean
        default: false
        description: The last frame may list large files, which the client then requests from followers with POST /v1/bulk/download.
    request: storage.DownloadRequest
    reply: {application/x-protobuf: {schema: {description: Length-delimited DownloadFrame messages.}}}
  POST /v1/bulk/download:
    id: downloadDeferredFiles
    summary: Streams files that a download has deferred. Any replica serves it.
    request: {application/x-protobuf: {schema: {description: A BulkDownloadRequest.}}}
    reply: {application/x-protobuf: {schema: {description: Length-delimited DownloadFrame messages. The client must compare each file with its digest.}}}
  POST /v1/bulk/uploads:
    id: uploadPart
    summary: Sends a part of the source files to the workers of an upload plan. Any replica serves it.
    query:
      worker: {required: true, type: array, items: {type: string}}
    request: {application/x-protobuf: {schema: {description: Length-delimited PutFrame messages.}}}
    reply: storage.UploadResult

  POST /v1/toolchains:
    id: surveyToolchains
    summary: Groups the workers by their versions of some programs.
    request: {application/x-protobuf: {schema: {description: A ToolchainQuery.}}}
    reply: {application/x-protobuf: {schema: {description: A ToolchainSurvey.}}}
  POST /v1/host-files:
    id: confirmHostFiles
    summary: Says which observations of host files still hold on the workers.
    request: {application/x-protobuf: {schema: {description: A HostFileQuery.}}}
    reply: {application/x-protobuf: {schema: {description: A HostFileReply.}}}
  GET /v1/nodes:
    id: listNodes
    summary: Lists the replicas and the workers.
    reply: cluster.NodeList
  PUT /v1/machines/{machine}/drain:
    id: startDrain
    summary: Starts moving replicas of blobs and the leadership off a machine.
    query:
      command_id: {description: A repeated request with the same ID takes effect once.}
    reply: cluster.DrainStatus
  GET /v1/machines/{machine}/drain:
    id: getDrainStatus
    summary: Names what still depends on a machine.
    reply: cluster.DrainStatus
  DELETE /v1/machines/{machine}/drain:
    id: undoDrain
    summary: Puts a machine back into use.
    query:
      command_id: {description: A repeated request with the same ID takes effect once.}
    reply: cluster.DrainStatus
  POST /v1/replicas/{replica}/replace:
    id: replaceReplica
    summary: Replaces a coordinator replica with a new one.
    request: cluster.ReplicaAddress
    reply: cluster.ReplicaEndpoints
  POST /v1/replicas/{replica}/force-start:
    id: forceReplicaStart
    summary: Ends the start-up wait of a replica, to which any other forwards the request. Committed entries can be lost.
    reply: cluster.ForcedStart
  GET /v1/leadership:
    id: waitForLeadership
    summary: Replies as soon as this replica is the confirmed leader or the timeout has passed.
    query:
      timeout_ms: {type: integer, default: 0}
    reply: cluster.LeadershipStatus

  GET /v1/user:
    id: getOwnToken
    summary: Describes the request's token.
    reply: cluster.TokenInfo
  GET /v1/tokens:
    id: listTokens
    summary: Lists the users and their roles.
    reply: cluster.TokenList
  PUT /v1/tokens/{name}:
    id: createToken
    summary: Registers the SHA-256 of a token that the client has generated.
    query:
      command_id: {description: A repeated request with the same ID takes effect once.}
    request: cluster.TokenRequest
    reply: cluster.TokenInfo
  PUT /v1/tokens/{name}/quota:
    id: setQuota
    summary: Replaces a user's quota.
    query:
      command_id: {description: A repeated request with the same ID takes effect once.}
    request: cluster.Quota
    reply: cluster.TokenInfo
  DELETE /v1/tokens/{name}:
    id: revokeToken
    summary: Revokes a user's token.
    query:
      command_id: {description: A repeated request with the same ID takes effect once.}
    reply: cluster.TokenInfo

  GET /healthz:
    id: checkLiveness
    summary: Succeeds while the process serves requests.
    reply: {text/plain: {}}
  GET /readyz:
    id: checkReadiness
    summary: Succeeds on a leader that has a quorum and on a follower that knows its leader.
    reply: cluster.LeadershipStatus
  GET /metrics:
    id: getMetrics
    summary: Returns this replica's metrics in Prometheus's text format.
    reply: {text/plain: {}}
  GET /metrics/workers:
    id: getWorkerMetrics
    summary: Returns each worker's metrics in Prometheus's text format, and nothing on a follower.
    reply: {text/plain: {}}
  GET /v1/openapi.json:
    id: getOpenApiDocument
    summary: Returns this document.
    reply: {application/json: {}}
  GET /ui/{file}:
    id: getWebFile
    summary: Returns a file of the web page.
    reply: {"*/*": {}}
