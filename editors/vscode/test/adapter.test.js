const assert = require("node:assert/strict");
const { execFileSync } = require("node:child_process");
const fs = require("node:fs");
const { test } = require("node:test");
const { pathToFileURL } = require("node:url");
const { Session, runCommand, waitUntil } = require("./session");

const LINK_COMMAND = "cc obj/main.o obj/wave.o obj/canvas.o -o bin/waveplot";
const PLOT = /^(?:[-* ]{72}\n){11}$/;

test("a failed link is found, inspected, fixed in the file and resumed", async (context) => {
  const session = await Session.open(context);
  await session.sendStartRequest("launch");
  await session.setExceptionBreakpointsRequest({ filters: ["failure"] });

  const stop = await session.expectEvent("stopped", () => session.configurationDoneRequest());
  assert.equal(stop.reason, "exception");
  const { threadId } = stop;
  const [frame] = (await session.stackTraceRequest({ threadId })).body.stackFrames;
  assert.equal(frame.source.path, session.workflow);
  assert.equal(frame.line, session.findLine("link/app:"));
  const exception = await session.exceptionInfoRequest({ threadId });
  assert.match(exception.body.description, /undefined reference/);
  assert.equal((await session.readVariables(frame.id, "Environment")).LIBS, "");
  const inputs = await session.readVariables(frame.id, "Inputs");
  assert.match(inputs["obj/wave.o"], /from compile\/wave \(attempt 1\)/);
  assert.match(await session.evaluateInConsole(frame.id, "shell ls obj"), /wave\.o/);
  const report = await session.findThreadId("report");
  const messages = await session.readVariables(report, "Channels", "test/canvas -> report");
  assert.equal(messages[4], "PASS large values are clamped");

  session.editWorkflow('LIBS: ""', "LIBS: -lm");
  await session.expectEvent("stopped", () => session.restartFrameRequest({ frameId: frame.id }));
  assert.equal((await session.readVariables(frame.id, "Task")).attempt, "2");
  assert.match(await session.finishAndRunBinary(threadId), PLOT);
});

test("a hung link is found, inspected, fixed in the console and resumed", async (context) => {
  const session = await Session.open(context);
  session.editWorkflow(LINK_COMMAND, "sleep 1000");
  const { run } = runCommand("submit", session.workflow);
  waitUntil("the link hangs", () =>
    runCommand("inspect", run, "link/app").processes.some(
      ({ command }) => command === "sleep 1000",
    ),
  );
  await session.sendStartRequest("attach", { run });
  await session.configurationDoneRequest();

  const threadId = await session.findThreadId("link/app");
  const stop = await session.expectEvent("stopped", () => session.pauseRequest({ threadId }));
  assert.equal(stop.reason, "pause");
  runCommand("wait", run, "--for", "frozen");
  const processes = await session.readVariables(threadId, "Processes");
  assert.match(Object.values(processes).join(), /sleep 1000/);
  assert.match(await session.evaluateInConsole(threadId, "bt"), /sleep/);

  await session.evaluateInConsole(threadId, `command ${LINK_COMMAND} -lm`);
  await session.expectEvent("stopped", () => session.restartFrameRequest({ frameId: threadId }));
  assert.match(await session.finishAndRunBinary(threadId), PLOT);
});

test("a line breakpoint holds its task, and a step runs it to its exit", async (context) => {
  const session = await Session.open(context);
  session.editWorkflow(LINK_COMMAND, `${LINK_COMMAND} -lm && echo linked`);
  await session.sendStartRequest("launch");
  const response = await session.setBreakpointsRequest({
    source: { path: session.workflow },
    breakpoints: [{ line: session.findLine(LINK_COMMAND) }, { line: 1 }],
  });
  const [inTask, outsideTasks] = response.body.breakpoints;
  assert.deepEqual([inTask.verified, outsideTasks.verified], [true, false]);
  assert.equal(inTask.line, session.findLine("link/app:"));

  const stop = await session.expectEvent("stopped", () => session.configurationDoneRequest());
  assert.deepEqual([stop.reason, stop.hitBreakpointIds], ["breakpoint", [inTask.id]]);
  runCommand("wait", runCommand("list").runs.at(-1).run, "--for", "frozen");

  const { threadId } = stop;
  const stepEnd = await session.expectEvent("stopped", () => session.nextRequest({ threadId }));
  assert.deepEqual([stepEnd.reason, stepEnd.threadId], ["step", threadId]);
  assert.equal(await session.evaluateInConsole(threadId, "logs"), "linked");
});

test("all threads are reported stopped only once the freeze is complete", async (context) => {
  const session = await Session.open(context);
  const gate = `${session.directory}/gate`;
  const program = [
    "import freezeframe, os, time",
    "task = freezeframe.connect(safepoints='cooperative')",
    "task.set_state('totals', {'passed': [3]})",
    "print('connected', flush=True)",
    `while not os.path.exists('${gate}'): time.sleep(0.05)`,
    "while True: task.safepoint('loop'); time.sleep(0.05)",
  ].join("\n");
  const task = { run: 'python3 -c "$PROGRAM"', env: { PROGRAM: program } };
  fs.writeFileSync(session.workflow, JSON.stringify({ tasks: { busy: task } }));
  const { run } = runCommand("submit", session.workflow);
  waitUntil("the task has connected", () => runCommand("logs", run, "busy").log !== "");
  await session.sendStartRequest("attach", { run });
  await session.configurationDoneRequest();

  const threadId = await session.findThreadId("busy");
  const partial = await session.expectEvent("stopped", () => session.pauseRequest({ threadId }));
  assert.equal(partial.allThreadsStopped, false);
  const complete = await session.expectEvent("stopped", () => fs.writeFileSync(gate, ""));
  assert.equal(complete.allThreadsStopped, true);
  assert.deepEqual(await session.readVariables(threadId, "Variables", "totals", "passed"), {
    0: "3",
  });

  await session.expectEvent("continued", () => runCommand("resume", run));
  await session.expectEvent("terminated", () => session.terminateRequest({}));
  assert.match(session.consoleText, /resume by admin/);
});

test("a fix that was saved before attaching is applied", async (context) => {
  const session = await Session.open(context);
  const { run } = runCommand("submit", session.workflow, "--on-failure", "freeze");
  runCommand("wait", run, "--for", "frozen");
  session.editWorkflow('LIBS: ""', "LIBS: -lm");
  await session.sendStartRequest("attach", { run });
  const { threadId } = await session.expectEvent("stopped", () =>
    session.configurationDoneRequest(),
  );

  await session.expectEvent("stopped", () => session.restartFrameRequest({ frameId: threadId }));

  assert.equal((await session.readVariables(threadId, "Environment")).LIBS, "-lm");
  assert.match(await session.finishAndRunBinary(threadId), PLOT);
});

test(
  "a frame is shown before the workflow file has been read",
  { timeout: 90_000 },
  async (context) => {
    const session = await Session.open(context, { supportsInvalidatedEvent: true });
    const { run } = runCommand("submit", session.workflow, "--paused");
    const fifo = `${session.directory}/slow.yaml`;
    execFileSync("mkfifo", [fifo]);
    // A FIFO that is open for writing blocks the adapter's read until it is closed.
    const writer = fs.openSync(fifo, "r+");
    await session.sendStartRequest("attach", { run, workflow: fifo });
    const { threadId } = await session.expectEvent("stopped", () =>
      session.configurationDoneRequest(),
    );
    const readFrame = async () =>
      (await session.stackTraceRequest({ threadId })).body.stackFrames[0];

    assert.equal((await readFrame()).source, undefined);
    await session.expectEvent("invalidated", () => {
      fs.writeSync(writer, fs.readFileSync(session.workflow));
      fs.rmSync(fifo);
      fs.copyFileSync(session.workflow, fifo);
      fs.closeSync(writer);
    });
    const frame = await readFrame();
    assert.equal(frame.line, session.findLine(`${frame.name.split(" ")[0]}:`));
    await session.expectEvent("terminated", () => session.terminateRequest({}));
  },
);

test("a launch without debugging stops nowhere", async (context) => {
  const session = await Session.open(context);
  fs.writeFileSync(session.workflow, "tasks:\n  only:\n    run: exit 1\n");
  await session.sendStartRequest("launch", { noDebug: true, stopOnEntry: true });
  const response = await session.setExceptionBreakpointsRequest({ filters: ["failure"] });

  const exit = await session.expectEvent("exited", () => session.configurationDoneRequest());

  assert.deepEqual([response.body.breakpoints[0].verified, exit.exitCode], [false, 1]);
});

test("a launch names the sources that it does not upload", async (context) => {
  const session = await Session.open(context);
  fs.writeFileSync(`${session.directory}/include/secret.h`, `fft_${"A".repeat(43)}\n`);
  fs.writeFileSync(session.workflow, "tasks:\n  only:\n    run: ls\n    inputs: [include]\n");
  await session.sendStartRequest("launch", { noDebug: true });

  await session.expectEvent("exited", () => session.configurationDoneRequest());

  assert.match(session.consoleText, /include\/secret\.h/);
});

test("the adapter follows the editor's formats and the protocol's events", async (context) => {
  const session = await Session.open(context, { pathFormat: "uri", columnsStartAt1: false });
  const threadEvents = [];
  session.on("thread", (event) => threadEvents.push(event.body.reason));
  fs.writeFileSync(session.workflow, "tasks:\n  only:\n    run: exit 0\n");
  const path = pathToFileURL(session.workflow).href;
  await session.sendStartRequest("launch");
  await session.setBreakpointsRequest({ source: { path }, breakpoints: [{ line: 2 }] });
  const { threadId } = await session.expectEvent("stopped", () =>
    session.configurationDoneRequest(),
  );
  runCommand("wait", runCommand("list").runs.at(-1).run, "--for", "frozen");

  const [frame] = (await session.stackTraceRequest({ threadId })).body.stackFrames;
  assert.deepEqual([frame.source.path, frame.column], [path, 0]);
  await session.expectEvent("stopped", () => session.pauseRequest({ threadId }));
  assert.match(await session.evaluateInConsole(undefined, "help"), /shell COMMAND/);
  assert.match(await session.evaluateInConsole(undefined, "status"), /frozen/);
  await assert.rejects(session.sourceRequest({ sourceReference: 1 }), /does not support/);
  await assert.rejects(session.send("cancel", {}), /does not support/);
  const stop = await session.expectEvent("stopped", () =>
    session.continueRequest({ threadId, singleThread: true }),
  );
  assert.equal(stop.reason, "step");
  await session.expectEvent("terminated", () => session.continueRequest({ threadId }));
  assert.deepEqual(threadEvents, ["started", "exited"]);
});

test("an edit is applied although an earlier restart has set a variable", async (context) => {
  const session = await Session.open(context);
  fs.writeFileSync(session.workflow, "tasks:\n  only:\n    run: exit 1\n");
  const { run } = runCommand("submit", session.workflow, "--paused");
  runCommand("restart", run, "only", "--env", "VERBOSE=1");
  session.editWorkflow("exit 1", "exit 0");
  await session.sendStartRequest("attach", { run });
  const { threadId } = await session.expectEvent("stopped", () =>
    session.configurationDoneRequest(),
  );

  await session.restartFrameRequest({ frameId: threadId });

  const task = runCommand("inspect", run, "only");
  assert.deepEqual([task.command, task.env.VERBOSE], ["exit 0", "1"]);
  runCommand("cancel", run);
});

test("an edit is applied although an earlier restart has set the same parts", async (context) => {
  const session = await Session.open(context);
  const workflow = "tasks:\n  only:\n    run: exit 1\n    env: {LEVEL: low, MODE: plain}\n";
  fs.writeFileSync(session.workflow, workflow);
  const { run } = runCommand("submit", session.workflow, "--paused");
  const overrides = ["--command", "exit 2", "--env", "LEVEL=medium", "--env", "MODE=verbose"];
  runCommand("restart", run, "only", ...overrides);
  session.editWorkflow("exit 1", "exit 0");
  session.editWorkflow("low", "high");
  await session.sendStartRequest("attach", { run });
  const { threadId } = await session.expectEvent("stopped", () =>
    session.configurationDoneRequest(),
  );

  await session.restartFrameRequest({ frameId: threadId });

  const task = runCommand("inspect", run, "only");
  assert.deepEqual([task.command, task.env.LEVEL, task.env.MODE], ["exit 0", "high", "verbose"]);
  assert.match(session.consoleText, /set the variable MODE to: verbose/);
  runCommand("cancel", run);
});

test("a breakpoint that another window has deleted is installed again", async (context) => {
  const session = await Session.open(context);
  const { run } = runCommand("submit", session.workflow, "--paused");
  await session.sendStartRequest("attach", { run });
  const request = { breakpoints: [{ name: "link/app" }] };
  const [first] = (await session.setFunctionBreakpointsRequest(request)).body.breakpoints;
  runCommand("break", run, "--delete", String(first.id));

  const [second] = (await session.setFunctionBreakpointsRequest(request)).body.breakpoints;

  assert.deepEqual(
    runCommand("status", run).breakpoints.map(({ id }) => id),
    [second.id],
  );
  runCommand("cancel", run);
});

test("a mistyped source fails one restart only", async (context) => {
  const session = await Session.open(context);
  await session.sendStartRequest("launch", { stopOnEntry: true });
  await session.expectEvent("stopped", () => session.configurationDoneRequest());
  const frameId = await session.findThreadId("link/app");
  await session.evaluateInConsole(frameId, "source mian.c");

  await assert.rejects(session.restartFrameRequest({ frameId }), /no longer staged: mian\.c/);

  await session.restartFrameRequest({ frameId });
});

test("Stop ends a session that is attached to a failed run", async (context) => {
  const session = await Session.open(context);
  fs.writeFileSync(session.workflow, "tasks:\n  only:\n    run: exit 1\n");
  const { run } = runCommand("submit", session.workflow);
  waitUntil("the run has failed", () => runCommand("status", run).state === "failed");
  await session.sendStartRequest("attach", { run });
  await session.expectEvent("stopped", () => session.configurationDoneRequest());

  await session.expectEvent("terminated", () => session.terminateRequest({}));
});

test("a launch ends although its run has failed before the first event", async (context) => {
  const session = await Session.open(context);
  fs.writeFileSync(session.workflow, "tasks:\n  only:\n    run: exit 1\n");
  await session.sendStartRequest("launch", { stopOnEntry: true });
  const { run } = runCommand("list").runs.at(-1);
  runCommand("resume", run);
  waitUntil("the run has failed", () => runCommand("status", run).state === "failed");

  const { exitCode } = await session.expectEvent("exited", () =>
    session.configurationDoneRequest(),
  );

  assert.equal(exitCode, 1);
});
