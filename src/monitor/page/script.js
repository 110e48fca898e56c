// Draws status.json. Text from the cluster only ever becomes text nodes, never markup.

const REFRESH_MS = 1000;
const WORKER_ROWS = 12;
const USES = ["store", "network", "disk", "computing", "waiting"];

const byId = (id) => document.getElementById(id);
const sum = (items, value) => items.reduce((total, item) => total + value(item), 0);

function element(tag, className, ...children) {
  const node = Object.assign(document.createElement(tag), { className });
  node.append(...children);
  return node;
}

function shape(tag, attributes, ...children) {
  const node = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children);
  return node;
}

const label = (text, x, y, anchor) => shape("text", { x, y, "text-anchor": anchor }, text);

function scaled(value, step, units) {
  let unit = 0;
  for (; value >= 999.5 && unit + 1 < units.length; unit++) value /= step;
  return Number(Number(value).toPrecision(3)) + units[unit];
}

const count = (value) => scaled(value, 1000, ["", "k", "M", "G", "T", "P", "E"]);
const bytes = (value) => scaled(value, 1024, [" B", " KiB", " MiB", " GiB", " TiB", " PiB"]);
const percent = (share) => `${Math.floor(share * 100)}%`;
const clock = (ms) => new Date(ms).toLocaleTimeString([], { hour12: false });
const badge = (word) => element("span", `badge ${word}`, word);
const note = (text) => element("small", "", text);
const cell = (...children) => element("td", "", ...children);
const textCell = (...children) => element("td", "text", ...children);

function duration(seconds) {
  const whole = Math.round(seconds);
  if (seconds < 10) return `${seconds.toFixed(1)} s`;
  if (whole < 60) return `${whole} s`;
  if (whole < 3600) return `${Math.floor(whole / 60)} min ${whole % 60} s`;
  return `${Math.floor(whole / 3600)} h ${Math.floor(whole / 60) % 60} min`;
}

function bar(share) {
  return [Object.assign(element("progress", ""), { value: share }), percent(share)];
}

function fillTable(id, headings, rows, whenEmpty) {
  const head = element("tr", "", ...headings.map((heading) => element("th", "", heading)));
  const body = rows.map((cells) => element("tr", "", ...cells));
  byId(id).replaceChildren(...(rows.length ? [head, ...body] : [element("caption", "", note(whenEmpty))]));
}

const crewOf = (job, workers) => workers.filter((worker) => worker.job_id === job.job_id).length;

// The one with the most workers is first.
function runningJobs({ workers, jobs }) {
  return jobs.filter((job) => job.state === "running").toSorted((a, b) => crewOf(b, workers) - crewOf(a, workers));
}

function drawFigures({ workers, jobs }, points) {
  const alive = workers.filter((worker) => worker.alive);
  const [running, ...beside] = runningJobs({ workers, jobs });
  const queued = jobs.filter((job) => job.state === "queued").length;
  const late = jobs.filter((job) => job.late && ["queued", "running"].includes(job.state)).length;
  const threads = sum(alive, (worker) => worker.threads);
  const memory = sum(alive, (worker) => worker.memory_bytes);
  const figures = [
    [beside.length ? `Progress of the largest of ${beside.length + 1} jobs` : "Progress", running ? percent(running.progress) : "idle", running?.activity ?? "no job is running"],
    ["Time left", running?.seconds_left == null ? "–" : duration(running.seconds_left), `${queued} queued, ${late} late`],
    ["Pairs per second", count(points.at(-1)?.[1] ?? 0), `${count(running?.queries_per_second ?? 0)} queries/s`],
    ["Workers", `${alive.length} of ${workers.length}`, `${count(threads)} threads, ${bytes(memory)}`],
    ["Stragglers", alive.filter((worker) => worker.straggler).length, "far slower than the rest"],
  ];
  byId("figures").replaceChildren(
    ...figures.map(([title, value, detail]) =>
      element("div", "card", note(title), element("strong", "", value), note(detail)),
    ),
  );
}

// The smallest round number that is at least `value`, and whose half is round too.
function axisTop(value) {
  const power = 10 ** Math.floor(Math.log10(Math.max(value, 2)));
  return power * [2, 4, 6, 8, 10].find((factor) => factor * power >= value);
}

function drawChart(points) {
  const [left, right, top, bottom] = [50, 1060, 12, 186];
  const end = points.at(-1)?.[0] ?? Date.now();
  const start = Math.min(points[0]?.[0] ?? end, end - 30_000);
  const tops = [1, 2].map((column) => axisTop(Math.max(0, ...points.map((point) => point[column]))));
  const x = (time) => left + ((right - left) * (time - start)) / (end - start);
  const y = (share) => bottom - (bottom - top) * share;
  const line = (column) => points.map((point) => `${x(point[0])},${y(point[column] / tops[column - 1])}`).join(" ");
  byId("chart").replaceChildren(
    ...[0, 0.5, 1].flatMap((share) => [
      shape("line", { x1: left, x2: right, y1: y(share), y2: y(share) }),
      label(count(share * tops[0]), left - 8, y(share) + 4, "end"),
      label(count(share * tops[1]), right + 8, y(share) + 4, "start"),
    ]),
    ...[0, 0.25, 0.5, 0.75, 1]
      .map((share) => start + share * (end - start))
      .map((time) => label(clock(time), x(time), bottom + 18, "middle")),
    shape("polygon", { class: "area", points: `${x(points[0]?.[0] ?? end)},${bottom} ${line(1)} ${right},${bottom}` }),
    shape("polyline", { class: "fleet", points: line(2) }),
    shape("polyline", { class: "rate", points: line(1) }),
  );
}

// A row for each activity. A phase's bar is cut by what its workers' time went to.
function drawTimeline(cluster) {
  const started = cluster.jobs.filter((job) => job.report?.timeline.length);
  const job = runningJobs(cluster).find((each) => started.includes(each)) ?? started.at(-1);
  const { timeline, seconds } = job?.report ?? { timeline: [], seconds: 0 };
  const rows = [...new Set(timeline.map((phase) => phase.activity))];
  const [left, right, pitch] = [200, 1060, 18];
  const bottom = rows.length * pitch;
  const end = seconds + (job?.seconds_left ?? 0);
  const x = (time) => left + ((right - left) * time) / end;
  const drawPhase = (phase) => {
    const took = (phase.ended_seconds ?? seconds) - phase.began_seconds;
    const total = sum(USES, (use) => phase[`${use}_seconds`]);
    let from = x(phase.began_seconds);
    const pieces = USES.map((use) => {
      const share = total > 0 ? phase[`${use}_seconds`] / total : Number(use === "waiting");
      const width = share * Math.max(1, x(took) - left);
      from += width;
      return shape("rect", { class: use, x: from - width, y: rows.indexOf(phase.activity) * pitch + 3, width, height: 12 });
    });
    return shape("g", {}, shape("title", {}, `${duration(took)}, workers: ${phase.workers}`), ...pieces);
  };
  byId("timeline-title").textContent = job ? `Timeline of ${job.job_id}` : "Timeline";
  byId("timeline").setAttribute("viewBox", `0 0 1100 ${bottom + 18}`);
  byId("timeline").replaceChildren(
    ...(job ? [0, 0.25, 0.5, 0.75, 1] : []).flatMap((share) => [
      shape("line", { x1: x(share * end), x2: x(share * end), y1: 0, y2: bottom }),
      label(duration(share * end), x(share * end), bottom + 14, "middle"),
    ]),
    ...rows.map((activity, row) => label(activity, left - 8, row * pitch + 13, "end")),
    ...timeline.map(drawPhase),
  );
}

function jobRow(job, workers) {
  const report = job.report ?? {};
  const counters = report.counters ?? {};
  const redone = Object.entries({
    "workers lost": counters.workers_lost,
    "tasks redone": counters.tasks_redone,
    "tiles redone": counters.tiles_redone,
    "stripes reloaded": counters.stripes_reloaded,
  }).filter(([, number]) => number > 0);
  const waits = (verb) => (job.waits_for ? [note(`${verb} for ${job.waits_for}`)] : []);
  const reason = report.method_reason ? [note(`exact, since ${report.method_reason}`)] : [];
  const method = reason[0] ?? note(report.method);
  const failure = () => textCell(job.failure.message, note(job.failure.hint));
  const outcome = {
    queued: () => cell(...waits("waits")),
    running: () => cell(...bar(job.progress), note(job.activity), method, note(`on ${crewOf(job, workers)} of ${workers.length} workers`), ...waits("waits")),
    committed: () =>
      cell(`${count(report.result_rows)} rows in ${duration(report.seconds)} (${report.method})`, ...reason, ...waits("waited most")),
    offered: () => cell(`${count(report.result_rows)} rows in ${duration(report.seconds)} (${report.method})`, note("The Iceberg table gets them once Python commits them")),
    failed: failure,
    refused: failure,
  }[job.state];
  return [
    textCell(job.job_id, note(job.out)),
    cell(
      badge(job.state),
      ...(job.late ? [" ", badge("late")] : []),
      ...(job.deadline_us == null ? [] : [note(`due at ${clock(job.deadline_us / 1000)}`)]),
    ),
    outcome?.() ?? cell(),
    cell(report.queries ? `${count(report.queries)} × ${count(report.base_rows)}` : ""),
    cell(...redone.map(([what, number]) => note(`${what}: ${count(number)}`))),
    cell(clock(job.submitted_us / 1000), note(new Date(job.submitted_us / 1000).toLocaleDateString())),
  ];
}

// Every worker gets a square. The table has those most worth a look: the lost, those that sit out, the slowest.
function drawWorkers(workers) {
  const health = (worker) => (!worker.alive ? "lost" : worker.sits_out ? "out" : worker.straggler ? "slow" : "alive");
  const urgency = (worker) => ["lost", "out", "slow", "alive"].indexOf(health(worker));
  byId("fleet").replaceChildren(
    ...workers.map((worker) => Object.assign(element("span", health(worker)), { title: worker.address })),
  );
  const rows = workers
    .toSorted((a, b) => urgency(a) - urgency(b) || a.pairs_per_second - b.pairs_per_second)
    .slice(0, WORKER_ROWS)
    .map((worker) => [
      textCell(worker.address, ...[worker.job_id, worker.sits_out].filter(Boolean).map((text) => note(text))),
      cell(badge(health(worker))),
      ...(worker.alive
        ? [cell(percent(worker.busy_share)), cell(count(worker.pairs_per_second)), cell(worker.stripes), cell(worker.tasks)]
        : [cell(), cell(), cell(), cell()]),
    ]);
  fillTable("workers", ["Address", "State", "Busy", "Pairs/s", "Stripes", "Tasks"], rows, "No worker has registered.");
}

function draw(data) {
  const { cluster } = data;
  drawFigures(cluster, data.minutes);
  drawChart(data[byId("range").value]);
  drawTimeline(cluster);
  const jobHeadings = ["Job and output", "State", "Progress", "Queries × base", "Repairs", "Submitted"];
  const jobs = [...runningJobs(cluster), ...cluster.jobs.filter((job) => job.state !== "running").toReversed()];
  fillTable("jobs", jobHeadings, jobs.map((job) => jobRow(job, cluster.workers)), "No jobs yet.");
  drawWorkers(cluster.workers);
  const events = cluster.events.toReversed().map((event) => [cell(clock(event.time_ms)), textCell(event.text)]);
  fillTable("events", ["Time", "Event"], events, "Nothing has gone wrong.");
}

function showPanel(shown) {
  for (const id of ["sign-in", "standby", "dashboard"]) byId(id).hidden = id !== shown;
}

function showConnection(text, tone) {
  Object.assign(byId("connection"), { textContent: text, className: `badge ${tone}` });
}

async function refresh() {
  const token = sessionStorage.getItem("token");
  try {
    const headers = { Authorization: `Bearer ${encodeURIComponent(token)}` };
    const response = await fetch("status.json", { headers, signal: AbortSignal.timeout(10_000) });
    if (response.status === 401) {
      byId("refusal").hidden = token === null;
      showConnection("locked", "queued");
      return showPanel("sign-in");
    }
    const data = await response.json();
    showConnection(data.cluster.leading ? "live" : "standby", data.cluster.leading ? "good" : "slow");
    showPanel(data.cluster.leading ? "dashboard" : "standby");
    draw(data);
  } catch (error) {
    console.error(error);
    showConnection("no answer from the coordinator", "bad");
  }
  setTimeout(refresh, REFRESH_MS);
}

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", byId("token").value.trim());
  refresh();
});

// A token after # is never sent as part of an address, so no log on the way can keep it.
if (location.hash) {
  sessionStorage.setItem("token", location.hash.slice(1));
  history.replaceState(null, "", location.pathname);
}
refresh();
