// Uses node-postgres, Knex and Sequelize with their defaults, as an admin of the node in PG*.
const assert = require("node:assert/strict");
const { Readable } = require("node:stream");
const { pipeline } = require("node:stream/promises");
const createKnex = require("knex");
const { Pool } = require("pg");
const copyStreams = require("pg-copy-streams");
const Cursor = require("pg-cursor");
const { DataTypes, Sequelize } = require("sequelize");

const TIME = new Date("2027-01-05T10:15:00.250Z");

async function checkNodePostgres() {
  const pool = new Pool({ statement_timeout: 60000, lock_timeout: 1000 });
  await pool.query(`
    CREATE TABLE visits (id INT PRIMARY KEY, v INT NOT NULL, page TEXT, time TIMESTAMPTZ)
      WITH (version_column = 'v');
    CREATE MATERIALIZED VIEW pages AS SELECT page, time, COUNT(*) AS n FROM visits GROUP BY 1, 2`);
  const client = await pool.connect();
  const insert = await client.query("INSERT INTO visits VALUES ($1, 1, $2, $3)", [1, "pg", TIME]);
  assert.equal(insert.rowCount, 1);
  await pipeline(
    Readable.from(["2\t1\tco", "py\t\\N\n"]),
    client.query(copyStreams.from("COPY visits FROM STDIN")),
  );
  const cursor = client.query(new Cursor("SELECT * FROM pages WHERE n > $1 ORDER BY page", [0]));
  assert.deepEqual(await cursor.read(1), [{ page: "copy", time: null, n: "1" }]);
  assert.deepEqual(await cursor.read(5), [{ page: "pg", time: TIME, n: "1" }]);
  await cursor.close();
  client.release();
  await pool.end();
}

async function checkKnex() {
  const knex = createKnex({ client: "pg", connection: {}, searchPath: ["app", "public"] });
  await knex.transaction((transaction) =>
    transaction("visits").insert([3, 4].map((id) => ({ id, v: 1, page: "knex", time: TIME }))),
  );
  assert.equal((await knex("pages").columnInfo()).n.type, "numeric");
  assert.equal((await knex("revenue").orderBy("day").limit(5).offset(5)).length, 5);
  await knex.destroy();
}

async function checkSequelize() {
  const sequelize = new Sequelize({
    dialect: "postgres",
    host: process.env.PGHOST,
    port: process.env.PGPORT,
    logging: false,
    pool: { max: 1 },
    define: { timestamps: false },
  });
  const id = { type: DataTypes.INTEGER, primaryKey: true };
  const columns = { id, v: DataTypes.INTEGER, page: DataTypes.TEXT, time: DataTypes.DATE };
  const visit = sequelize.define("visit", columns);
  await visit.create({ id: 5, v: 1, page: "orm", time: TIME }, { returning: false });
  await visit.bulkCreate([{ id: 6, v: 1, page: "orm", time: TIME }], { returning: false });
  const page = sequelize.define("page", {
    page: { type: DataTypes.TEXT, primaryKey: true },
    n: DataTypes.DECIMAL,
  });
  assert.deepEqual(await page.findAndCountAll({ where: { n: 2 }, order: ["page"], raw: true }), {
    count: 2,
    rows: ["knex", "orm"].map((name) => ({ page: name, n: "2" })),
  });
  assert.equal((await sequelize.getQueryInterface().describeTable("pages")).n.type, "NUMERIC");
  await sequelize.close();
}

checkNodePostgres()
  .then(checkKnex)
  .then(checkSequelize)
  .then(() => console.log("passed"));
