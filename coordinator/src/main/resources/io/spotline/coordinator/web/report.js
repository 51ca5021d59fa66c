// The entry point of the HTML report.

const view = createJobView();
document.querySelector("main").append(...view.elements);
view.showJob(JSON.parse(document.getElementById("report").textContent));
