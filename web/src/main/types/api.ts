// The fields of the HTTP API's documents that the page reads. Used for type checking only.
export {};

declare global {
  interface RunSummary {
    run: string;
    name: string;
    state: string;
    epoch: number;
    submitted_by: string;
    submit_time: string;
    paused_by: string | null;
    elapsed_ms: number;
  }
  interface Attempt {
    task: string;
    attempt: number;
  }
  interface MissingTask extends Attempt {
    worker: string;
    reason: string;
  }
  interface Outcome extends Attempt {
    cause: string | null;
    exit_code: number | null;
    message: string | null;
    log_tail: string | null;
  }
  interface CaughtSignal {
    name: string;
    pid: number;
    program: string;
  }
  interface Breakpoint {
    id: number;
    glob: string;
    at: string;
    condition: string | null;
    once: boolean;
    user: string;
  }
  interface HistoryEntry {
    epoch: number;
    command: string;
    user: string;
    time: string;
    reason: string;
    task: string | null;
    further_task_count?: number;
  }
  interface FreezeTiming {
    total_ms: number;
    pause_commit_ms: number;
    acknowledgement_ms: number;
    frozen_commit_ms: number;
    slowest_tasks: { task: string; total_ms: number }[];
  }
  interface RestartResult {
    state: string;
    superseded: Attempt[];
    stale: string[];
    pending: (Attempt & { worker: string })[];
    message_ranges: {
      sender: string;
      receiver: string;
      first_sequence: number;
      last_sequence: number;
      action: string;
    }[];
  }
  interface RunStatus extends RunSummary {
    missing_tasks: MissingTask[];
    lost_tasks: (Attempt & { worker: string })[];
    unreachable_workers: { worker: string; task_count: number }[];
    blocked_calls: (Attempt & { call: string })[];
    breakpoint_hits: (Outcome & {
      at: string;
      condition_error: string | null;
      signal?: CaughtSignal;
    })[];
    failures: Outcome[];
    overrides: { task?: string; source?: string }[];
    breakpoints: Breakpoint[];
    pause_reason: string | null;
    pause_ttl_ms: number | null;
    resume_time: string | null;
    last_event: HistoryEntry;
    extra_retries: { task: string; count: number; reason: string | null }[];
    task_counts: Record<string, number>;
    freeze_timing: FreezeTiming | null;
  }
  interface CommandReply extends RunStatus {
    command_epoch: number;
    restart?: RestartResult;
  }
  interface TaskInfo extends Attempt {
    state: string;
    worker: string | null;
    elapsed_ms: number;
    waiting_detail?: string;
    stopped_attempt?: number;
  }
  interface TaskList {
    total: number;
    tasks: TaskInfo[];
  }
  interface TaskNeighbors {
    task: TaskInfo;
    dependencies: TaskList;
    dependents: TaskList;
    senders: TaskList;
    receivers: TaskList;
  }
  interface Handle {
    path: string;
    task: string | null;
    sha256: string | null;
    size: number | null;
  }
  interface TaskExplanation {
    decision: string;
    reason: string;
  }
  interface PhaseDurations {
    queue_ms: number;
    input_ms: number;
    execution_ms: number;
    save_ms: number;
  }
  type TimeColumn =
    "ready_ms" | "start_ms" | "input_end_ms" | "execution_start_ms" | "execution_end_ms" | "end_ms";
  interface Timeline {
    tasks: string[];
    workers: string[];
    markers: { time_ms: number; kind: string }[];
    attempts: Record<TimeColumn | "task" | "attempt" | "worker" | "lane" | "queue_ms", number[]> & {
      outcome: string[];
      critical: boolean[];
    };
  }
  interface Profile {
    run: string;
    duration_ms: number;
    complete: boolean;
    totals: PhaseDurations & { attempt_count: number; reused_count: number };
    critical_path: (Attempt &
      PhaseDurations & {
        outcome: string;
        worker: string | null;
        end_ms: number;
        earlier_attempts_ms: number;
      })[];
    timeline: Timeline;
  }
  type MachinePhase = { name: string } & Record<
    "attempt_count" | "half_done_ms" | "ninety_percent_done_ms" | "all_done_ms",
    number
  > &
    Record<"input" | "execution" | "save", { p50_ms: number; p99_ms: number }>;
  interface MachineProfile {
    run: string;
    phases: MachinePhase[];
    total: MachinePhase;
    usage: Record<
      | "machine_count"
      | `${"task" | "worker" | "interrupt" | "stolen" | "io_wait" | "idle"}_cpu_ms`
      | "sent_bytes"
      | "written_bytes"
      | "disk_busy_share",
      number
    > | null;
    last_machines: {
      machine: string;
      done_ms: number;
      task: string;
      cause: string;
      cause_ms: number;
      last_dependency: string | null;
      stolen_share: number | null;
    }[];
  }
  interface TaskInspection extends Attempt {
    state: string;
    stage: "not_started" | "executing" | "exited" | null;
    waiting_calls: string[];
    complete: boolean;
    command: string;
    env: Record<string, string>;
    inputs: Handle[];
    outputs: Handle[];
    processes: { pid: number; state: string; command: string }[];
    variables: Record<string, unknown>;
  }
  interface Backtrace {
    processes: {
      pid: number;
      command: string;
      error: string | null;
      threads: { id: number; name: string; frames: string[]; runtime_frames?: string[] }[];
    }[];
  }
  interface MergedBacktrace {
    epoch: number;
    task_count: number;
    stacks: { functions: string[]; programs: string[]; thread_counts: Record<string, number> }[];
    unread: { task: string; error: string }[];
  }
  interface AttemptDiff {
    base: { attempt: number };
    other: { attempt: number };
    differences: { section: string; name: string; base: string | null; other: string | null }[];
    unknown_sections: string[];
    compares_declared_inputs_only: boolean;
  }
  interface LogPage {
    attempt: number;
    offset: number;
    next_offset: number;
    size_bytes: number;
    complete: boolean;
    data_base64: string;
  }
  interface Channel {
    sender: string;
    receiver: string;
    sent: number | null;
    received: number | null;
    in_flight: number | null;
  }
  interface CutDocument {
    epoch: number;
    complete: boolean;
    live: boolean;
    unavailable: MissingTask[];
  }
  interface ChannelList extends CutDocument {
    channels: Channel[];
  }
  interface MessagePage extends CutDocument {
    messages: { sequence: number; payload_base64: string }[];
    next_after: number | null;
  }
}
