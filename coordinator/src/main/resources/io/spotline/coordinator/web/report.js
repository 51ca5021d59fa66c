// The entry point of the HTML report.

const { origin: reportOrigin, job: reportedJob } = JSON.parse(document.getElementById("report").textContent);
const view = createJobView([reportOrigin, !isJobEnded(reportedJob) && "snapshot"].filter(Boolean).join(", "));
document.querySelector("main").append(...view.elements);
view.showJob(reportedJob);
